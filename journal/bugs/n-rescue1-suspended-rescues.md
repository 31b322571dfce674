# n-rescue1: an office rescued no audio for 68 s after a short congestion

**Found by** a tester (a model) of the routing and mesh fixes.

**Symptom.** 20 to 60 s after 4 s of congestion, members of an office of 8 that received nothing from their LAN lost 1.3 to 3.3 s of audio.

**Cause.** The fix of U12 raised the suspension of rescues and leases from 10 s to 68 s, for sites of every size.

**Fix.** A site of under 200 members is suspended for 10 s again: 2 s in `Status`, and 8 s that members remember. In the tester's steps nobody now loses audio to those faults.

**Larger sites** have the same 10 s since their [level is limited](../decisions/site-line.md#one-limit-for-the-site), which leaves room on the link. Until then they kept the 68 s. There U12 was worse, as the whole office lost 38% of its audio after a failover.
The absence of loss does not tell a wide line from one that only fits one copy, and the server has no other measurement of that line.

**Test.** `TestRescuesResumeInASmallSiteAfterCongestion` and `TestRescuesResumeInALargeSiteAfterCongestion`.

**Cost.** The rescues of a smaller site can fill a narrow line again from 10 s after its last congestion, until the next `Status`.

**A second attempt** suspended sites of every size for 10 s. The offices of 400 and 900 still passed their tests. The office of 360 ran six times, with a failover or the loss of its relays.
Its region's audio fell from 99.2% to 97.8% in one run and from 98.1% to 97.0% in another, with new losses of up to 11% of a second 18 s after the fault. The other four were within 0.3 points.
So it makes U12 worse, though far less than the 38% above. It was not adopted, and its gain on wide lines was not measured.
