# n-input9: muted audio was exported beside B-frames, and after a long backlog

**Found by** a tester (a model) of the clients, and by reading the allowance for drift.

## B-frames

**Symptom.** A file with B-frames at 5 pictures a second was dated 0.45 s early, so that much of its audio after a mute was exported.

**Cause.** A picture's presentation time bounded the latest capture time of the audio too. That holds for a live source, which holds its audio back until the reordered picture is sent.
ffmpeg sends a file by decoding times, with the same packets at the same times.

**Fix.** The span holds both: the earliest time follows from presentation times, and the latest from decoding times.

**Cost.** The reordering is withheld before each mute, move and end. It is 0.2 s with x264's defaults at 25 pictures a second. Above 0.25 s the export names it and exits with 1.

**Test.** `TestAudioBesideBFramesHasASpanThatHoldsAFileAndALiveSource` replaces the marked `TestAudioOfAFileWithBFramesIsNotDatedEarly`. That one expected a later earliest time, which would air a live source's muted audio after an unmute.

## A standing backlog

**Symptom.** After 10 minutes with a backlog of 2 s, frames were dated 0.6 s after their capture, by every protocol. Backstage media of that length could go on air.

**Cause.** The least delay rose by 1 ms a second, for a slow clock, also while no arrival was near it.

**Fix.** `DriftAllowance` raises it only at an arrival that drift can explain: one within 150 ms of it.

**Cost.** An encoder that stays behind has that much withheld beside each command until it catches up or reconnects, and no longer only for 1,000 times that delay. Its clock's drift adds to that.

**What has no fix.** A backlog that grows by under 1 ms a second, or in steps of under 150 ms that are minutes apart, has the arrivals of a slow clock or of a changed route.

**Tests.** `TestStandingBacklogKeepsItsEarliestSourceTime` and `TestStandingBacklogIsNotTakenForClockDrift`. For the other direction, `TestSlowClockIsFollowedThroughBurstsAndPauses`.
