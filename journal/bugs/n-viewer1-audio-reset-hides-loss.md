# n-viewer1: after an audio reset, a direct viewer's lost audio was reported as on time

**Found by** a tester (a model) of the pages.

**How it showed.** With a constant 20% loss, `audio_on_time` rose from 0.81 to 0.90 in the 30 s after one stall.

**Cause.** A reset recreates the browser's receive streams, so their cumulative loss restarts at 0. The gateway counted nothing until it exceeded the old total.

**Fix.** The gateway detects a restart when a report's loss fraction accounts for its whole total and for more than the total's increase,
or when the total falls by over 25 packets. It then counts from the new total.

**Test.** `TestAudioLossContinuesAfterTheViewersCounterRestarts`. With Chromium, the figure is now 0.78 before the stall and 0.79 after it.

**Cost.** A lost report can resemble a restart, which counts up to one report interval's loss twice.

**Limit.** No receiver report names the audio that a reset discards, or the packets lost between the last report and the reset.
