# n-archive6: a restored tombstone disabled the check for lost regions

Found by a tester (a model) of the fixes to exports and deletions.

**Symptom.** A meeting was deleted and its name reused. One region's speaker published only during a partition, and that region was restored
from a copy made between the two uses. The export exited with 0 without 455 of 1,847 frames.

**Cause.** The copy had the closed tombstone, so the meeting counted as partly deleted, and the region's missing recording as deleted.

**Fix.** A closed tombstone does not count if another source has a reopened one that covers its chunks. That source has run the meeting after the same deletion.

**Test.** `TestRestoredTombstoneDoesNotHideALostRegion`. On real processes the export exits with 0 before the restore and with 1 after it.
A reuse after a region missed the deletion still exits with 0.

**Cost.** None known.
