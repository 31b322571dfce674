# n-review3: video without audio that starts over 1 s ahead loses that time (open)

**Found by** a tester (a model) of the timing fixes.

**Symptom.** With ffmpeg's `-re -readrate_initial_burst 2`, 15.97 s of video were exported as 13.97 s, with exit status 0 and no warning.
A viewer got 420 of 480 frames, in 2 of 2 runs. With audio, or with only `-re`, the duration and the frames were complete.

**Cause.** `applyFileLead`, from the fix of n-tools7, takes a lead above `maxFileLead` (1 s) for the backlog of a live source and sets the delay to 0.
The capture times of the first burst then lose their spacing.

**What was tried.** No fix. A higher `maxFileLead` would keep a live source late by its startup backlog,
which `TestStartupBacklogOfVideoWithoutAudioAddsNoLastingDelay` forbids for 3 s.

**Test.** `TestVideoWithoutAudioKeepsItsDurationAfterAFirstBurstAboveOneSecond` is marked as expected to fail: 13.6 s become 11.6 s.
With a first burst of 0.8 s it passes.
