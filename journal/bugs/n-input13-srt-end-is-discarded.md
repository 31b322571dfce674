# n-input13: the last media of an SRT encoder was discarded when it disconnected

**Found by** a tester (a model) of the clients and connectors.

**Symptom.** ffmpeg sent 10 s with a latency of 2 s, and exited. The export had 7.9 s, and exited with 0.

**Cause.** The library holds each packet for the latency, and empties that buffer when the peer shuts down.

**Fix.** The closing waits until the buffer is empty. The library has no option for that, so the wait is in its logger, which it calls first.
A proxy that delays the shutdown packet would need a socket for each peer. The case now has 10.0 s.

**Cost.** A session ends one latency later. The fix depends on a log topic of the library, which the test checks.

**Tests.** `TestMediaWithinTheSRTLatencyIsPublishedAfterTheEncoderHasDisconnected`, and for the other direction `TestServerStopsWithoutWaitingForTheSRTLatency`.
