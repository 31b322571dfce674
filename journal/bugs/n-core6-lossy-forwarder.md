# n-core6: a server with a lossy backbone uplink stayed the forwarder

**Found by** a tester (a model) of the live core and access.

**Symptom.** With 15% loss from the forwarder, the other region played 24% of the main video, and with 40% none. The siblings' paths lost nothing.

**Cause.** A speaker compared its servers only by the number of regions that they reach.

**Fix.** Siblings exchange their loss toward each region. A server whose loss is 5 points above twice their mean for 1.5 s omits that region from its
count for a minute, so its speakers move. Loss behind a standing queue does not count, since it would follow the speaker.

**Test.** `TestSpeakerLeavesAForwarderThatLosesPacketsToAnotherRegion`. `TestSpeakerKeepsItsForwarderIfTheWholeBackboneIsDegraded` guards against
needless moves.

**Cost.** One byte per region in the heartbeats between siblings. A shared link that polices its rate without a queue can make a speaker try each
server once a minute.
