# n-flaky1: a page stayed on the server after one failure of its neighbor

**Found by** `TestFirefoxPlaysFromAChromiumPageAndSuppliesOne`, at a load average of 100 to 150 on 32 cores.

**How it showed.** Firefox received 13 kB from its neighbor, and then only from the server for 90 s. Its `has_udp` is always false in that test.

**Causes.** That run's log cannot tell which of the first two it met.

1. A move from the server to a neighbor counted as a replacement during a lease, whose dial gets 1.6 s instead of 2.5 s. Two such failures should
   lead to a whole dial, but each return to the server reset the count. Real browsers under that load showed a `SilentFault` at every retry, 15 s apart.
2. The tracker computed a node's lag only at its attachment. A supplier whose first round trip included a stall stayed too slow on record for its LAN to return to it.
3. A slow link at the first measurement gave a low site rate and a long round trip. Only a short round trip repeated that measurement within 2 minutes,
   so the neighbor supplied only a part of the stripes.

**Fix.** A move from the server to a data channel gets the whole dial. The tracker recomputes the lag of a node on the server that has become 20 ms faster.
A site rate under two copies is measured again every 8 s.

**Test.** `TestServerFedPageCompletesASlowDial`, `TestMemberReturnsToALANSupplierThatJoinedWithALongRoundTrip`, `TestPageSuppliesItsSiteAgainAfterALowMeasurement`.

**Cost.** The server supplies a page 0.9 s longer if its new neighbor is gone. A member of a slow site sends packet trains every 8 s.
A browser that needs over 2.5 s for every dial still stays on the server.
