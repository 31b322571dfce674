# n-backbone4: a speaker on TCP over a slow uplink lost its audio

**Found by** a tester (a model), once, as a lead. It was then reproduced on the link model.

**How it showed.** Without UDP and at 300 kbit/s, no audio reached a manifest within 400 ms. Over UDP all of it did.

**Cause.** TCP drops nothing, so the queue of the first key frame never drained. Each connection has its own queue, so the forwarder
always lagged and was replaced, and each replacement sent the audio again.

**Fix.** On a narrow uplink without UDP, recording messages yield above a backlog of 80 ms, live chunks wait above 400 ms, and a server
may lag by 500 ms. The two limits alone, or the lag alone, still lost over 85% with queues of 50 and 300 ms.

**Test.** `TestNarrowUplinkWithoutUDPCarriesMostAudio`. From 10 s after the rate falls, 75% to 99% of the audio is on time on six seeds.

**Cost.** On such an uplink, saving is slower, and a failed forwarder is replaced after 500 ms instead of 100 ms.
