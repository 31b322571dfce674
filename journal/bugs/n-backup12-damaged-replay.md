# n-backup12: a backup exited with 0 without an intact replay

**Found by** a tester (a model) of the operator's tools, as a lead. The test below confirmed it on real processes.

**Symptom.** A replay's video was cut to 10 bytes on a stopped server. `recording backup` printed "whole and sealed" and exited with 0. So did a backup of a server that lacked the replay.

**Cause.** The copy treated `replays/` as opaque files.

**Fix.** The installation's log has the digest of each published replay's manifest, and a backup already compares that log with its region. Backup and restore now hash the copied
files against it, and exit with 3 if one is absent or differs. The status is not 1, since a server copies or rebuilds the replay. A backup of a running server waits up to 5 s for a copy in progress.

**Cost.** One SHA-256 of each replay per copy. A server does not copy replays during a live meeting or a rehearsal, so its backup stays at 3 until then. An earlier backup that lacks a replay now restores with 3.

**Test.** `TestBackupWithoutAnIntactPublishedReplayIsUnverified`.
