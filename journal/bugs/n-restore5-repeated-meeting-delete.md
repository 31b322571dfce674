# n-restore5: `meeting delete` cannot be repeated after a restore

Found by a tester (a model) of saving, backup and restore.

**Symptom.** A restored region kept a deleted meeting's media, and `meeting delete` said that there is no such meeting, in 2 of 2 runs.

**Cause.** The installation's log passes between regions, and tombstones only within one. The command and the retention both skipped a meeting that the log marks as deleted.

**Fix.** The command accepts a deleted meeting. The retention deletes an expired meeting again if a server holds its chunks without a closed tombstone.

**Test.** `TestRestoredRecordingOfADeletedMeetingIsDeletedAgain`.

**Cost.** A second `meeting delete` succeeds, where it failed with 404. A restored copy still stays until the deletion is repeated or the retention has passed.
