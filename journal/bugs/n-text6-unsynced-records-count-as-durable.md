# n-text6: a restarted server reported text as durable that it had never synced

**Found by** a tester (a model), by reading.

**Symptom.** On an ext4 file system that is then shut down without a flush, a store reported a record as durable, and the disk lacked it afterwards. That report confirms a caption, question or vote, and lets a sibling drain.
It was not shown on whole servers, where it takes a kill between a write and its fsync.

**Cause.** A log took all that it read from its file for durable. After a crash of the process, that includes what is only in the page cache.

**Fix.** The records of a log's first load are durable only once its writer has synced the file and its directories. If that fails, it rewrites the file.

**Cost.** Three fsync calls for each meeting's log at a start, in the background.

**Test.** `TestRecordsOfACrashedProcessSurviveAPowerLossOnceTheyAreReportedAsDurable`.
