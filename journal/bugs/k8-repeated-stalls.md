# K8: A region stayed silent after repeated stalls

**Found by:** The developers ([server-cost.md](../decisions/server-cost.md)).

**Symptom.** `repeated-stalls` had 4% of its audio 30 s after the last stall.

**Cause.** That of [K2](k2-no-recovery-after-outage.md): without delivery the region has its floor, and requests spent it.

**Fix.** The same, in 3e9d211. At full size on that commit, the last stall ends at 8.7 s, audio is 99.6% at 14 s and 100% from 15 s, and
there is no violation. Seed 9107, with a shorter warmup, has all audio from 16 s.

**Test.** `TestRegionOnWeakUplinksStartsAndRecovers`. On df5f54c a like region stays under 66%.

**Cost.** About half of the audio is missing for 3 s while the members are admitted again.
