# n-admin4: a whole export exited with 1 after the documented restore

Found by a tester (a model) of the operator's tools.

**Symptom.** A region was backed up after the end, restarted in turn, and restored. The export had every chunk, and reported the region as lost.

**Cause.** `FindLostRegions` counted the server starts between the backup and the restore, which the other region had noted.

**The attempt in 95d4dc3 was undone.** It ignored a start that ran after the end, unless it named a speaker or a speaker was unfinished or absent.
That hid a real loss ([n-deletion1](n-deletion1-restore-hides-resend.md)). The surviving files do not tell whether a speaker resent media to a lost start.

**Closed by [the seal](../decisions/recording-seal.md),** which lists such a resend in the other regions. The test is `TestExportIsCompleteWithoutTheStartsAfterTheEnd`.
Directories without a seal are unverified (`TestVersion1BackupExportsAfterAnUpgradeAndARestart`).
