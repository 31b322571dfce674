# n-flaky8: a test's file size limit broke the go command's test log

**Found by** a CI run, in which `internal/app/export` passed and then failed with "testlog.txt: file too large".

**Cause.** `TestFailedWriteLeavesNoCutOffFile` limits its whole process's files to 4 KiB. The testing package logs each opened file through a buffer, and new tests had moved that buffer's flush into the limit.

**Fix.** The unchanged test runs in a child process, which has no such log.
