# n-backup9: a backup brought back a deleted recording

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A server was left out of `recording delete`, and backed up before it returned. The backup exited with 0, and a restore from it had the recording, the questions, the report and the replay.

**Cause.** A backup compared its logs, ledgers, text and reports with its region, and not its tombstones. Nor did it compare the selections of "Servers only".

**Fix.** The copy gets the union of the region's tombstones, so a restored server completes the deletion. The backup exits with 3 if it has such data. It also gets the selections that only other servers have.
Replay files need no comparison, since a region without them builds them again.

**Cost.** A selection that a stopped sibling still has is copied although it was withdrawn since.

**Test.** `TestBackupOfAServerThatMissedADeletionIsUnverifiedAndHasTheTombstone`, `TestBackupHasTheSharingChoicesOfItsSiblings`. The tester's script passes, with and without its trigger.
