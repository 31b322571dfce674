# n-cap13: a cap of 200% does not give a small region all video

**Open. Found by** a tester (a model), on real processes.

**Symptom.** Of 20 attendees whom only servers feed, 10 have main video at 200%, and all at 1000%. The simulator has 52% and over 99%.

**Cause, from reading.** The raise is minted as credit. Credit counts only once it has passed the floor of a whole window, so servers sustain little of it until it is about four times the floor.

**No fix was tried.** The raise does not depend on delivery, so it could be minted like the floor, which counts at once. That changes the account on which the cap rests.

**Test.** `TestCapOf200PercentGivesASmallRegionAllVideo`, marked as expected to fail.
