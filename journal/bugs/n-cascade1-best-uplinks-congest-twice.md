# n-cascade1: pages lose their picture when the best uplinks congest twice

**Open. Found by** the scenario `deep-cascade`, in the simulator.

**Symptom.** Each failure costs 1.5 to 3 s of the picture, and up to 8% of one second's audio.

**Cause.** Video stops until the next key frame, and the income with it. Detecting the failure takes 1 s, and the new links 0.7 s more.

**Attempts.** [When most relays fail at once](../decisions/supply-loss.md) and [an uplink that collapses](../decisions/uplink-collapse.md) have the step down and the rejected options.
The ration of [M3](m3-pause-of-all-servers-with-many-seeds.md) does not start here, and was not tried: it keeps trees that are intact, and these are not.

**Test.** `TestPagesKeepTheirPictureWhenTheBestUplinksCongestTwice` is marked: 300 pages have 73% of their picture over 13 s.
