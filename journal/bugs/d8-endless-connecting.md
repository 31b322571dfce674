# D8: a page without a media path shows "Connecting" without end

**Found by** a tester (a model) of the previous round.

**How it showed.** In Firefox with a server on 127.0.0.1, and in any browser whose media port is blocked.

**Cause.** The page played only by WHEP, and repeated a failed session without naming the cause.

**Fix.** A page that runs the core needs no media port. Another names the blocked port.

**Test.** `TestBlockedMediaPortIsNamedOrNotNeeded`. The case counted only RTP frames. Adapted to sample the picture too, it saw 29
changes in 3 s in Firefox.

**Cost.** None of its own.
