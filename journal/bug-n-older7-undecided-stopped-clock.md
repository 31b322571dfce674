# n-older7: media after a stopped RTP clock is dated too early without steady audio (open)

**Found by** a tester (a model) of earlier fixes.

**Symptom.** Up to 0.5 s of video without audio, or a very short resumption between two pauses, is dated at the start of the pause. A
command during the pause then does not apply to it in the export. These cases remain of n-older1, and were shown only by the tests
below.

**Cause.** Only the pace of audio tells a stopped clock from a backlog. That takes 180 ms, or 75 ms if nothing more arrives until the
hold ends after 1 s.

**Tried.** The fix of n-older1 lowered the bound to 75 ms. A shorter run is within the jitter tolerance, and so resembles a part of a
backlog, which must keep its times. No fix for video without audio was tried.

**Test.** `TestResumptionOfTwoPacketsHasItsTrueTime` and `TestVideoWithoutAudioAfterAStoppedClockHasItsTrueTime`, expected to fail.
