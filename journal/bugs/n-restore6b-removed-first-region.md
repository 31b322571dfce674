# n-restore6b: after the first region is removed, its directories do not complete an export

Found by a tester (a model) of saving, backup and restore.

**Symptom.** With the removed region's directories, the export called the running servers missing and exited with 1, in 2 of 2 runs.

**Cause.** Sources were matched by region index, and the removal gave the remaining region the removed one's index.

**Fix.** The export maps each source's regions by name to the indexes of a directory from before the removal.

**Test.** `TestExportIsCompleteAfterTheFirstRegionWasRemoved`.

**Cost.** None found. Regions must still keep their order.
