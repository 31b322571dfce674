# n-clients3: a WHEP viewer on TCP freezes at large key frames (open)

**Found by** a tester (a model) of the fixes to live media, as the remainder of n-live1.

**How it showed.** At 75 ms each way, Chromium decoded every frame of a detailed slide, but froze for about 0.2 s at each key frame: 4.6 and 5.0 s of 40.

**Cause.** Video waits while its connection has over 2,400 unsent bytes, and polled every 2 ms. A key frame can also need more than one round trip.

**What was tried.** Chromium froze for 4.8 s with a limit of 12 kB, 3.7 s with 32 kB, 2.9 s with 80 kB, and 0.8 and 3.2 s without one.
The limit stays, because audio would wait behind those bytes on a narrow path.

**Fix.** The poll interval starts at 0.5 ms and doubles up to 2 ms. `TestPollingDoesNotSlowAPacedTCPConnection` shows that the polling no longer lowers the rate.

**Cost.** Two more polls in each long wait. The limit is unchanged.

**Open.** `TestDistantTCPViewerDoesNotFreezeAtKeyFrames` passed 8 of 10 runs, and 0 of 10 before. The two failures had gaps of 270 to 590 ms at a load average
near 200 on 32 cores, so it stays marked as an intermittent failure. Chromium's freezes were not measured again.
