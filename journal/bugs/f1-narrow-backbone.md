# F1: a narrow backbone link carried nothing in time

**Found by** a tester (a model) of the previous round.

**How it showed.** Two speakers sent 2,800 kbit/s into 2,000 with a queue of 500 ms. The other region had no audio and no picture, and sending rose to
3,160.

**Cause.** Every chunk was forwarded whatever the queue, and its losses added resends.

**Fix.** Heartbeats measure the queue, and the sender sheds video by class, unshown video first. `backbone-congestion.md` has the design.

**Test.** `TestNarrowLinkShedsUnshownVideoFirst` and `TestLinkTooNarrowForThePictureKeepsAudioAndThumbnails`; both fail with the shedding disabled. On
real processes: all audio, 600 pictures in 20 s, and about 1,650 kbit/s sent.

**Cost.** On a long link that is just too narrow for the picture, key frames make up to 4% of the audio late.
