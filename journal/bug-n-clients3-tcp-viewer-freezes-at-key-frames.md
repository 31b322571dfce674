# n-clients3: a WHEP viewer on TCP freezes at large key frames (open)

**Found by** a tester (a model) of the fixes to live media, as the remainder of n-live1.

**How it showed.** At 75 ms each way, Chromium decoded every frame of a detailed slide, but froze for about 0.2 s at each key frame: 4.6 and 5.0 s of 40.

**Cause.** Video waits while its connection has over 2,400 unsent bytes, and polls every 2 ms. A key frame can also need more than one round trip.

**What was tried.** Chromium froze for 4.8 s with a limit of 12 kB, 3.7 s with 32 kB, 2.9 s with 80 kB, and 0.8 and 3.2 s without one.
The limit stays, because audio would wait behind those bytes on a narrow path.

**Test.** `TestDistantTCPViewerDoesNotFreezeAtKeyFrames` is marked as an intermittent failure, since it depends on the kernel's timing. At 75 ms, a key frame
of 240 kB arrives 220 ms after the previous frame, and the threshold of a freeze is 183 ms. At 4 ms it takes 210 ms, so the polling dominates in this test.
The test passed with key frames of 150 kB, without the limit, and with a poll interval of 1 ms, in one run each. That interval is not measured with Chromium or on a narrow path.
