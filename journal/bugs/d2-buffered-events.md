# D2: no event passes nginx

**Found by** a tester (a model) of the previous round.

**How it showed.** Nobody could watch, and `doctor` said ok.

**Cause.** nginx buffers responses by default.

**Fix.** Event streams send `X-Accel-Buffering: no` and `no-transform`. `doctor` reads a probe stream.

**Test.** `TestPagesWorkThroughNginx`, `TestDoctorFindsAProxyThatBuffersEventStreams`. The case gets its first event.

**Cost.** One more endpoint without a token.
