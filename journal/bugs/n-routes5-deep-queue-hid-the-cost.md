# n-routes5: an attendee behind a deep downlink queue never got audio

**Found by** a developer (a model), while examining why F9's TCP case played 78% of the audio on an overloaded machine.

**Symptom.** In the simulator, attendees on 600 kbit/s to 1.4 Mbit/s with queues of 0.6 to 1 s played under 98% of the audio in 26 of 75 runs, many of them none at all.

**Cause.** The cost of a level is measured from manifests that are at most 500 ms old. If the queue filled during the join, the cost stayed near 0.
Every overload was detected, but every level seemed to fit. Separately, n-tests2's allowance for stalls was added to the growth of a queue, although
stalls explain only its height. A queue that began to grow from 200 ms thus had to reach 490 ms.

**Fix.** An overload without a measured manifest for 500 ms lowers the level to the picture, and then to audio. The allowance now bounds the delay itself.
One of the 75 runs stays under 98%, at 93%.

**The 78%.** Stalls of the attendee (a mean of 30 ms in every 90) cost 11% to 14% of the audio on 50 Mbit/s too. On the case's link they cost 9% to 12%, with or
without the allowance. On real processes at a load average of 600, builds with and without it both played 12% to 31%. So the allowance does not explain that figure.

**Tests.** `TestDeepQueueThatFillsDuringTheJoinKeepsAudio` and `TestQueueThatGrowsAboveTheDelayAllowanceIsAnOverload`.

**Cost.** Such an attendee can fall below the level that fits, and waits at least 8 s for the next one.
