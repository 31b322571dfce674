# K1: A region on weak uplinks did not start

**Found by:** A tester (a model) of the previous round.

**Symptom.** `one-megabit` had 23% of its audio, and `thin-opening` 3%.

**Cause.** Attendees were admitted without a supplier. Their rescues and refusals took the floor from the seeds, so nothing earned more
budget.

**Fix.** Admission by plan, in 3e9d211 ([admission-by-plan.md](../decisions/admission-by-plan.md)). `one-megabit` has 100% of its audio at 13.0% egress
there. `thin-opening` was not run again.

**Test.** `TestRegionOnWeakUplinksStartsAndRecovers`, before its fault. On df5f54c a like region has 57% of its audio.

**Cost.** Attendees wait for admission while the mesh grows.
