# B12: damage was neither reported nor repaired

Found by a tester (a model) of the previous round.

**Symptom.** A zeroed or removed segment gave no warning. One bit of a header cost 1,700 frames, and a damaged spool file was shown as saved.

**Cause.** Nothing read stored files again, and a header's salt had no substitute.

**Fix.** A background check finds damage and refetches the chunks. A reader derives the salt from the records. A damaged spool withdraws the saved
time.

**Test.** `TestDamageIsReportedAndRepairedWithoutAReader`, `TestDamagedSpoolLosesOnlyTouchedChunksAndShowsNothingAsSaved`. The three original cases
pass.

**Cost.** About 8 MB/s of reads.
