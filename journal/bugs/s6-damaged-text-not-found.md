# S6: Changed bytes of a text log or a report went unnoticed

**Found by:** a tester (a model) of the operator's tools.

**Symptom.** After 1,024 bytes of a text log were zeroed, nothing was repaired or alerted, and backup, restore and export exited 0 without votes.

**Cause.** A server compared only the size of a text log. The backup copied text logs and reports unread, and damaged reports raised no alert.

**Fix.** A server verifies each text log every 10 s, or at 1 MB/s, and rewrites or refills it. Both kinds count in `recording_damaged_files_total`, and the backup verifies both. A lost end of a log shows as a missing seal.

**Test.** `TestRunningServerRepairsAndCountsChangedBytes` and `TestBackupAndExportFailWithoutTheWholeTextAndAServerRepairsIt`.

**Cost.** One read of a text log a second at most.
