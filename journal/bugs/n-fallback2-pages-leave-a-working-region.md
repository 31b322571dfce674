# n-fallback2: pages use the fallback region although one server of their own works

**Found by** the random workload of seed 1000029, as `cross_region_peer`.

**Symptom.** Two of three servers fail in a region of hundreds of pages that has only its floor. 33 of 372 pages went to the fallback region for some seconds.
The region played 85.6% of its audio, and 86.7% without a fallback region.

**Cause.** The last server answers TLS handshakes as its budget permits. A page whose neighbors answer takes 800 ms without a reply to its probes for the loss of the region.

**Open.** A page cannot tell that queue from silence. No fix was built: waiting for as long as the floor needs for all handshakes would delay every real failover by that time.
The pages return as soon as their server answers, and the two regions now [share one floor](x4-home-servers-unreachable.md), so the cap holds.
`TestLastServerOfARegionKeepsManyPagesFromTheFallbackRegion` is marked.

**Random workloads.** Six of the 29 with `cross_region_peer` from seed 3100000 were read again. 3100044 passes since an attendee [dials a server that answers its probe](n-campaign13-delivery-seeds.md) and waits for a distant one.
In 3100332, 3100307, 3100227, 3100024 and 3100122 the first attendee to leave is on TCP, and no server has answered its probes for 0.8 s. That follows the loss of two servers, a change of address of 30% of the audience, or a throttle.
