# n-rescue1: an office rescued no audio for 68 s after a short congestion

**Found by** a tester (a model) of the routing and mesh fixes.

**Symptom.** 20 to 60 s after 4 s of congestion, members of an office of 8 that received nothing from their LAN lost 1.3 to 3.3 s of audio.

**Cause.** The fix of U12 raised the suspension of rescues and leases from 10 s to 68 s, for sites of every size.

**Fix.** A site of under 200 members is suspended for 10 s again: 2 s in `Status`, and 8 s that members remember. In the tester's steps nobody now loses audio to those faults.

**Open. What was tried.** Larger sites keep the 68 s. There U12 was worse, as the whole office lost 38% of its audio after a failover.
The absence of loss does not tell a wide line from one that only fits one copy, and the server has no other measurement of that line.

**Test.** `TestRescuesResumeInASmallSiteAfterCongestion`. `TestRescuesResumeInALargeSiteAfterCongestion` is marked as expected to fail.

**Cost.** The rescues of a smaller site can fill a narrow line again from 10 s after its last congestion, until the next `Status`.
