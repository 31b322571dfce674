# n-backup10: a whole backup exited with 3 after an epoch that followed the end

**Found by** a tester (a model) of the core, on real processes.

**Symptom.** A speaker's program was restarted after the end with its encoder running, and then moved between its region and the fallback region. The backup of one of them asked for that speaker's computer for good.

**Cause.** A report names the first chunk of each stream, also an off-air one. That chunk was in the other region, and no seal lists off-air chunks that arrive after it is signed.

**Fix.** The report marks each first chunk that followed the end, and nothing waits for those. Sealing them was rejected: a restore of a whole backup would then lack sealed chunks.

**Cost.** About 14 bytes in each report for each such epoch.

**Test.** `TestBackupsAreCompleteAfterAnEpochThatFollowsTheEndInTwoRegions`.
