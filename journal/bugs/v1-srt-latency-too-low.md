# V1: the SRT latency left no time for a retransmission

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** With the printed URL, a round trip of 30 ms and 1% loss, 34% to 52% of the pictures were corrupt, without a warning.

**Cause.** The listener and the URL both had a latency of 20 ms.

**Fix.** The least latency is libsrt's default of 120 ms. The log names lost packets, with the latency and the round trip. The case has 0 corrupt pictures of 564.

**Cost.** SRT is 100 ms later: 232 ms in `BenchmarkDelay`, against 134 ms. The library discarded what it still held when the sender disconnected; see [n-input13](n-input13-srt-end-is-discarded.md).

**Test.** `TestSRTLatencyAllowsRetransmissionsAndIsNotInTheURL`. The log line has none.
