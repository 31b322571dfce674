# n-review3: video without audio that starts over 1 s ahead loses that time

**Found by** a tester (a model) of the timing fixes.

**Symptom.** With ffmpeg's `-re -readrate_initial_burst 2`, 15.97 s of video were exported as 13.97 s, with exit status 0 and no warning.
A viewer got 420 of 480 frames, in 2 of 2 runs. With audio, or with only `-re`, the duration and the frames were complete.

**Cause.** One delay served the recording and the live path. The fix of n-tools7 set it to 0 above a lead of 1 s, so that a live source's
startup backlog would not stay late. The capture times of the first burst then lost their spacing.

**Fix.** The first burst is held until it ends, and is then backdated, which is right for a file and for a backlog. It plays live with
the delay of n-live5, at 1.5 times its speed until that is gone. Its arrival still decides whether it is on air.

**Test.** `TestVideoWithoutAudioKeepsItsDurationAfterAFirstBurstAboveOneSecond`, `TestFirstBurstOfVideoWithoutAudioIsLiveWholeAndBackdated`,
`TestFirstBurstKeepsItsDurationDirectlyAfterAnotherPublisher`. With ffmpeg, the export has 15.966 of 15.967 s, and a viewer gets 480 of 480 frames.

**Cost.** Such video starts 0.2 s later. A burst is not backdated into the previous publisher's frames. That part of the lead stays
as a delay, as it does with audio, and a further publisher discards what exceeds 1 s of it.
