# n-older7: media after a stopped RTP clock is dated too early without steady audio

**Found by** a tester (a model) of earlier fixes.

**Symptom.** A publisher paused with a stopped RTP clock, was moved backstage, and resumed. The export had 15 or 16 frames of video
without audio, or both audio packets of a resumption of 30 ms. These cases remained of n-older1.

**Cause.** One estimate of the capture time decided what was on air, and only 180 ms of steady audio corrected it. No estimate can be
enough: one late packet is the same input whether it is the start of a backlog or follows a stopped clock.

**Fix.** Each frame also has the latest time at which it can have been captured. That is its arrival, or earlier as far as the frames
behind it prove a backlog. The chunk header stores the span. The speaker's mark and the export need all of it to be on air, so a wrong
estimate can no longer leak. The estimate is better too: video that is 600 ms late is held until its own pace decides, and under 75 ms of audio waits for the next arrivals.

**Test.** `TestNoFrameWasCapturedAfterItsLatestSourceTime` has 200 random series of stops and stalls. Also
`TestFrameIsExportedOnlyIfOnAirAtEveryPossibleCaptureTime`, `TestLateFrameThatMayFollowTheCommandIsMarked`, `TestResumptionOfTwoPacketsHasItsTrueTime` and
`TestVideoWithoutAudioAfterAStoppedClockHasItsTrueTime`. On real processes, both cases export 0 backstage frames, and 105 of 105 after a move on stage (88 before).

**Cost.** A late frame that was captured on air, arrives after the command, and whose backlog does not catch up, is left out. A chunk that is 5 ms late has 3 or 4 more bytes,
in relay protocol 5. Up to 75 ms of audio can wait 5 s for the recording. Video that resumes under 600 ms late is still placed early for 0.5 s, since a hold would make it miss its deadline.
