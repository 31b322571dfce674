# n-cap12: a cut-off server answered its whole queue of handshakes

**Found by** `bench workloads`, seed 2000242.

**Symptom.** `egress_cap` in 21 to 29 windows, after two of three servers were cut off while 1,300 pages waited for their handshakes.

**Cause.** A queued page also dials the other servers, which yield to the one that builds the mesh. Once cut off, they no longer heard it, and answered about 1,400 handshakes in 3 s.
TCP repeated the answers. Only a session debits a handshake, and none followed.

**Fix.** A server whose cells accept no session answers none of a burst's handshakes. A short queue is answered as before, since its clients' probes show them that the server is not ready.

**Test.** `TestServersThatAreCutOffInABurstAnswerNoQueueOfHandshakes`. Seed 2000573 had the same violation after an isolation, but no longer showed it before this fix, and was not traced.

**Cost.** At a starting server, a burst's handshakes begin only once it is ready.

**What remains.** A server that still counts as ready is not charged for answers that its clients never receive.
