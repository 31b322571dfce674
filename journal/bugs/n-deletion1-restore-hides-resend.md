# n-deletion1: after a restore, an export exited with 0 without resent media

**Found by** a tester (a model) of the deletion and export fixes.

**Symptom.** A speaker resent 361 frames between a backup and its restore, after the servers had restarted. The export lacked them and exited with 0.

**Cause.** The attempt at [n-admin4](n-admin4-restore-after-restart.md) expected a speaker who reconnects to leave an entry in the control log.

**Fix.** 95d4dc3 is undone, so every lost start counts. Without a restart, such a loss is part of B21.

**Test.** None of its own. The marked test of n-admin4 passes, and so fails the suite, if those starts are ignored again.

**Cost.** n-admin4 is open.
