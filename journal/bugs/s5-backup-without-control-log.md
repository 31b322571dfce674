# S5, J-1 and W17: a backup took an absent control log for an empty one

**Found by** a tester (a model) of the operator's tools.

**Symptom.** The backup of a server that had refilled while a sibling was down was "whole and sealed" without the control log. After a restore the export had 0 of 407 frames.
A server that was stopped for a whole meeting omitted it, with 0. An unused first meeting got the advice to use another server, for good.

**Cause.** The backup judged only the files that it found.

**Fix.** It exits with 3 if recorded media has no control log or one from before the end, if the installation's log has run a meeting that the copy lacks, or if another server of the region
has commands that the copy lacks. A new disk has the marker `disk-outdated` until its server has caught up. Only the meeting that the server was running gets a warning.

Exit status 3 for every stopped server was rejected, since a cold backup could never reach 0. So a stopped server's backup with only `--data-directory`, or with no sibling running,
could not know of a later meeting. n-text3 changed that.

**Cost.** A backup waits up to 5 s for an unreachable sibling, and up to 6 s for an outdated disk. A replaced server gives 3 until it has reconciled with all siblings.

**Test.** `backup_control_test.go` in `server/ingest` and in `app/archive`.
