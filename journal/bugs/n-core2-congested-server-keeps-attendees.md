# n-core2: a server with a congested inbound link kept its attendees

**Found by** a tester (a model) of the live core and access.

**Symptom.** Behind 1 Mbit/s and a queue of 700 ms, the server stayed ready and its attendees played 1% of the audio. Both siblings had all media.

**Cause.** Readiness depended only on reachability, which a heartbeat proved however long it had queued.

**Fix.** A server measures the inbound queueing delay of each heartbeat. If all exceed 80 ms for 0.5 s, it reports itself as unavailable to the other
servers. If a sibling is still available 1 s later, it gives up its readiness and its attendees, until 5 s after the queue has drained. It needs
heartbeats from two servers, since the queue of one may be in that one's uplink. Judging by the round trip was rejected: outbound load follows the
attendees, so each move would congest the next server.

**Test.** `TestServerWithACongestedDownlinkLosesItsReadiness`. `TestServersStayReadyIfAllDownlinksAreCongested` and
`TestCongestedUplinkIsNotTakenForTheDownlinkOfASibling` guard against false verdicts.

**Cost.** If its last sibling fails, such a server is ready only 0.5 s after it has noticed. A link that drops packets without a queue is not
detected, nor is congestion in a deployment of two servers.
