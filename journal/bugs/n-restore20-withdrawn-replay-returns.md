# n-restore20: a restore undoes a later withdrawal of a replay, and a later change of the retention

**Found by** a tester (a model), by reading the steps of a restore.

**Symptom.** If no region kept running, a replay that was withdrawn after the backup plays again once the servers start. A retention that was raised after the backup deletes meetings at that start.
Neither the manual nor `restore` said so.

**Cause.** The commands are in the installation's log, and the backup's copy lacks them.

**Change.** `restore` names each published replay and each meeting that its retention would delete, and the steps list those commands.

**Open.** The restored disks are the same whether or not a withdrawal followed, so no server can tell. Withdrawing every replay would hide it, at the price of every replay that a backup is meant to bring back:
a withdrawal deletes the files. That was not built.

**Cost.** None.

**Test.** `TestRestoreNamesThePublishedReplaysAndTheMeetingsThatItsRetentionDeletes`. `TestRestoreKeepsAWithdrawalThatFollowedTheBackup` is marked.
