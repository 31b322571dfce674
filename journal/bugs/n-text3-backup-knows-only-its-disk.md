# n-text3: backup knows only its disk

**Found by** a reviewer (a model) as J-1, and a tester (a model) of the fixes of backups.

**Symptom.** A backup without `--config`, or without an answer from another server, can exit with 0 although it lacks a meeting or a late dismissal. No backup notices an absent report. An export from backups that each exited with 3 for missing text can exit with 0.

**Cause.** A directory has no record of what its server never learned. Backups with `--config` now ask the siblings; a restore does not repeat the status of its backup.

**Open.** No fix was tried, and no test is marked.
