# E13: a shared spreadsheet is seconds old

**Found by** a tester (a model) of the clients.

**How it showed.** The picture was 4 to 11 s old or a thumbnail, with false warnings. With the longer wait between key frame
requests of `encoders.md` it was 2.8 s old at the median, with 20 pictures in 40 s, and sometimes a thumbnail after scrolling.

**Cause.** A key frame has 350 kB, and at 1.2 Mbit/s the encoder sends nothing for seconds after each. After scrolling it paused for 8.5 s in
a trace. The gateway took that for a suspended layer, and made the thumbnail the main video. That is why a first attempt at a higher rate was reverted.

**Fix.** While key frames exceed 150 kB and changes take under half of the rate, REMB asks for three times the rate. A layer may pause for 20 s after a
frame of 75 kB, unless the picture's size changes. The pause after a screen's first frame lasted 4 s at any rate, so one request now ends it.
Those two key frames and a scroll exceeded the speaker's rate limit in 3 of 10 runs. Main video may now burst by 2 s of that limit instead of 1 s, and 60 of 60 passed.

**Test.** `TestMainLayerThatPausesAfterScrollingStaysTheMainVideo`, `TestRateEstimateLetsAQuietScreenMakeUpForItsKeyFrames`,
`TestLargeFirstKeyFrameIsRequestedAgainOnceAfterItsArrival`, `TestRateLimitAdmitsTheFirstFramesOfAScrollingScreen`,
`TestSharedTextStaysLegibleWhileItScrolls`. The case: 0.8 s and 162 pictures.

**Cost.** Sharing starts with two key frames, and the first seconds of scrolling take about 2 Mbit/s.

**Open.** A key frame still pauses the picture for about 0.7 s. On an overloaded machine, `TestSmallChangesOfADetailedScreenArriveWithoutPauses`
measured 1.6 s against its limit of 1.5 s in 1 of 20 runs, so it stays marked.
Eight times the rate instead of three gave pauses of 0.56 to 1.43 s instead of 0.68 to 1.6 s, in five runs each at a load average over 130.
That was not kept: the pause remains, and a scroll would burst further beyond the speaker's rate limit.
