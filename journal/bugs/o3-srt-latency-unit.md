# O3: the printed SRT URL gave some senders a latency of 20 s

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** srt-live-transmit read `latency=20000` as milliseconds. The speaker was 20 s late, and 8 s of backstage audio were in the programme.

**Cause.** Senders disagree about that unit, and the agent dated a packet after the latency.

**Fix.** The URL has no latency. The negotiated one is subtracted from each arrival, so an old URL is late but leaks nothing. The log names a latency above 5 s.

**Test.** `TestSRTFrameIsDatedBeforeItsLatency` and `TestSRTLatencyAllowsRetransmissionsAndIsNotInTheURL`.
