# X5: a healthy region's own clients used the account of a lost one

**Found by** a tester (a model) of the core, and the handshakes in a simulation.

**Symptom.** While a region was lost, the WHEP viewers of its fallback region drew 23 Mbit/s against a limit of 16.3, and most were disconnected after the return.
A partition alone made the healthy region's TLS handshakes wait for the guests' budget.

**Cause.** A viewer was admitted to any cell of the server. Every handshake was paced by a guest account as soon as that was open.

**Fix.** A viewer gets the guest cells only if its token names the lost region. A handshake does not tell its region, so it is paced by the account of the
group that last accepted a session on TCP, or has opened since. A ticket now also stays with its first account. It could change queues before, and was then never granted.

**Tests.** `TestViewerUsesTheCellsOfAGuestRegionOnlyWithItsTokenDuringItsLoss` and `TestHandshakesAreNotPacedByAGuestRegionWithoutSessions`. They test the new
selection, so they do not compile without it. On real servers the viewers now draw 11.2 Mbit/s, and none is disconnected. The simulation of 2,500 joins was not repeated.

**Cost.** A viewer of the lost region whose token names no region is charged to the fallback region.
