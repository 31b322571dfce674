# n-saved5: an older epoch log replaced a newer one

Found by a tester (a model) of the saving fixes.

**Symptom.** A profile with a spool file became read-only. The speaker's program ran offline with its spool in the temporary directory, and restarted online.
The export withheld 14.9 s of on-air media.

**Cause.** A read-only source keeps its files, so `moveSpoolFiles` copied them at each start. The old `epochs-*` file replaced the one that listed the offline start.

**Fix.** The two logs are merged. At first the source's replaced the target's if they had diverged, which lost the target's starts.
Each now becomes a branch. Starts of two branches are linked only within one boot, where their order is known, and the next start follows both.

**Test.** `TestMovingASpoolKeepsTheNewerEpochLog`, `TestMergedLogLinksOnlyStartsWhoseOrderIsKnown` and `TestDamageToAMergedLogInventsNoOrder`.

**Cost.** One more file read for each epoch log that is moved. Damage can remove the border of two branches, so a damaged log no longer
orders earlier starts of different boots.
