# F4: An office stayed on thumbnails after its peers returned

**Found by:** A tester (a model) of the previous round.

**Symptom.** Six minutes after 70 s without peer traffic, 6 of 8 had no main video.

**Cause.** The verdict that a member is unreachable never ended.

**Fix.** Since 3e9d211 probes test each such verdict ([measured-sites.md](../decisions/measured-sites.md)). The steps were repeated only in the
simulator.

**Test.** `TestMainVideoReturnsWhenPeersCanBeReachedAgain`, which expects main video within 30 s.

**Cost.** One dial in 10 s for such a member.
