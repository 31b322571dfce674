# n-restore20: a restore undoes a later withdrawal of a replay, and a later change of the retention

**Found by** a tester (a model), by reading the steps of a restore.

**Symptom.** If no region kept running, a replay that was withdrawn after the backup plays again once the servers start. A retention that was raised after the backup deletes meetings at that start.
Neither the manual nor `restore` said so.

**Cause.** The commands are in the installation's log, and the backup's copy lacks them.

**First change.** `restore` only named each published replay and each meeting that its retention would delete. The restored disks are the same whether or not a withdrawal followed, so no server can tell.

**Fix.** The default is now the choice that can be undone. `restore` marks the installation's log. A server whose catch-up rests on that mark, and on no server that kept running, withdraws every replay and drops the
retention before it serves or deletes anything. The mark travels in the heartbeat, so servers that start empty beside a restored one do the same. `--keep-replays` and `--keep-retention` omit it.

Writing the withdrawals in `restore` itself was rejected: they would also apply beside a region that kept running and has the true state.

**Cost.** A replay that was never withdrawn is built again from the recording. Restoring one server while all others restart has the same effect, since a restarted disk does not prove its age.

**Tests.** `TestRestoreKeepsAWithdrawalThatFollowedTheBackup` and `TestRestoreResetsReplaysAndRetentionUnlessAServerKeptRunning`.
