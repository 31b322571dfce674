# n-routes2: a healthy server withdrew when the uplinks of both siblings queued

**Found by** a tester (a model) of the failover and clock fixes.

**How it showed.** In a single region, two servers had an uplink queue of 300 ms. The third answered 503 `congested`, and its attendees moved to a
congested server and lost the main video.

**Cause.** The fix of n-core2 took delayed heartbeats from two servers as proof of a queue in the receiver's downlink.

**Fix.** A heartbeat between siblings names the siblings whose heartbeats reach the sender late while another server's are prompt. The queue is in
their uplinks, so their heartbeats count as no evidence of the receiver's downlink. The bits use a byte that was always 0 between siblings.

**Test.** `TestServerStaysReadyIfTheUplinksOfBothSiblingsAreCongested`. `TestTwoServersWithCongestedDownlinksLoseTheirReadiness` guards the true verdict.

**Cost.** In a single region of three servers, a congested downlink is not detected while a sibling's uplink is congested too.

**Still open.** Two siblings that reach each other promptly, behind one shared queue toward the third server, still look like that server's downlink.
Since the fix of n-routes3, loss is also measured behind queues of 700 ms, so a congested sibling withdraws there while the healthy server stays ready.
The 700 ms case of the first test then failed, and was narrowed to the healthy server. Its original assertion, that all servers stay ready for 30 s,
is in `TestAllServersStayReadyIfTwoUplinksHaveDeepQueues`, which is marked.
