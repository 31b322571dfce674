# n-live1: a direct viewer on TCP freezes at key frames on a fast link

**Found by** a tester (a model) of the fixes to live media. The fix of F7 caused it.

**How it showed.** At 50 ms each way, without loss or a rate limit, a slide froze for 10.6 s of 40 and fell to thumbnail quality.

**Cause.** The limit on video in flight was what had recently been acknowledged. It decayed to 8 kB between key frames, so each
needed many round trips, and that wait counted as congestion.

**Fix.** There is no limit until an acknowledgment takes over 1.5 least round trips plus 60 ms. Only such a delay lowers the limit.

**Test.** `TestSendWindowDoesNotDelayKeyFramesOnAFastPath`, `TestSendWindowLimitsTheQueueOfANarrowPathAndRecovers`. The tester's
scripts: Chromium decoded 1,126 frames of main video (725 before), and pion got 900 of 900 (329 before), none older than 800 ms.

**Cost.** A path that becomes narrow is noticed later. In the case of F7, audio was delayed by at most 243, 292 and 470 ms in three
runs, against 220 ms before. At 75 ms each way, Chromium decodes every frame but counts a freeze of about 0.2 s per key frame of the
slide: 4.1 s of 40, against 1.6 s before the fix of F7. A trace showed that the limit in flight never applies there. The key frame
needs more than one round trip, and the limit of 2,400 unsent bytes adds to that: 4.6 and 5.0 s frozen, against 4.8 s with 12 kB, 3.7 s with 32 kB,
2.9 s with 80 kB, and 0.8 and 3.2 s without it. It stays, because audio would wait behind those bytes.
