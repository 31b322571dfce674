# n-older1: backstage video was exported after a stopped RTP clock

**Found by** a tester (a model) of earlier fixes.

**Symptom.** A publisher paused with stopped clocks, was moved backstage, and resumed. 15 of its later frames were in the export. After
a resumption of only 140 ms, 7 audio frames were too.

**Cause.** The fix of B27 covered only audio, so video kept its old offset for 500 ms. Held audio that expired also kept it.

**Fix.** Late pictures wait while the audio is undecided, and then take the audio's step. Audio that expires after 75 ms of steady
arrivals steps the clock. n-older7 has the remaining cases.

**Test.** `TestVideoAfterAPauseOfAllTracksHasItsTrueTime`, `TestShortResumptionBetweenStoppedClocksHasItsTrueTime`.

**Cost.** Video that is already 150 ms late waits for up to 1.2 s more.
