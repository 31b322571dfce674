# F10: remote audio stopped minutes after a reroute

**Found by** a tester (a model) of the live path.

**How it showed.** The backbone went from 40 to 380 ms each way. About 260 s later, all audio of the other region expired on arrival.

**Cause.** Everything above the round trip of the session's handshake counted as a queue, by which capture times err early. The clock's bounds widen
by 0.4 ms a second, so that margin grew toward 335 ms.

**Fix.** The handshake counts only for the first 30 s. Afterwards the two directions' delays are tracked apart (`backbone/asymmetry.go`): clocks drift
slowly, so a jump belongs to the path.

**Test.** `TestCaptureTimesStayTrueLongAfterARouteChange`, which also covers the queue in one direction that the margin was for.

**Cost.** A direction that gains under about 0.8 ms a second looks like drift. Half of that gain now enters the capture times.
