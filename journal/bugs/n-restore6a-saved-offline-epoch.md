# n-restore6a: a whole backup exited with 1 after an offline start and a crash

Found by a tester (a model) of saving and restoring.

**Symptom.** A speaker's program started offline, connected, was killed 30 s later and returned. The export of a backup named the offline epoch as unfinished.

**Cause.** A restarted program closes only the epochs that its spool still has, and the offline one was already saved.

**Fix.** A later report about any epoch of a program replaces that program's earlier reports. This also applies to existing recordings.

**Test.** `TestBackupIsCompleteAfterAnOfflineStartAndACrash`. On real processes the same steps now exit with 0.

**Cost.** None measured.
