# A slow backup had the commands of a meeting without its media

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A backup read the segments before Go live and the control log after the end. After a restore the export exited with 0 and had none of 404 frames. If the meeting had been set aside
after a sound check, backup and restore exited with 0 too.

**Cause.** The backup took the log's end as proof that the ledger was final, and accepted the signature of the sound check.

**Fix.** It reads the control logs before the ledgers too. If one changes during the copy, and the ledger is from before the end, the copy gets the next generation of the seal,
as a meeting that resumes does. That voids the signatures, and makes a restore mark the region.

**Cost.** The control logs are read twice. A backup of an earlier release with this defect is recognized only by its absent speakers.

**Test.** `TestBackupThatSpansAMeetingIsRestoredAsUnverified`.
