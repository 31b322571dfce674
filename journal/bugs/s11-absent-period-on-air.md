# S11 and Z1: an export was complete without a whole period on air

**Found by** a reviewer (a model) who audited the history.

**Symptom.** A speaker restarted without a network, was put on stage, and the meeting ended. The export was `complete` without all 398 frames.

**Cause.** Commit 28d967f7 removed the check of absent speakers together with its three tests. Only a speaker's own report could then keep an epoch open, and this speaker had sent none.
The checker looked only for a period that a later resend continued.

**Fix.** The control log says whose record is owed. The last period that a command started needs an on-air frame, whose epoch must then be closed, or a connection at or after its end.
Otherwise export and backup exit with 3, from running servers too. A backup judges the speakers of its own region, and those who never connected.

The same mistake was in the reports: a server that missed a pause noted no report of the next period. On-air chunks beyond the last pause now keep an epoch open.

Demanding a connection after the end from every speaker was rejected: anybody who leaves while on stage would give 3. So a speaker who closes the program on air, and then publishes
offline in the same period, stays unknown. No server can tell that from one who left. The backups of a speaker who has used two regions leave this check to the export.

**Cost.** A speaker who was put on stage and never came gives 3 until a producer removes them.

**Test.** `absent_speaker_test.go` has the deleted tests. One line of them expected 0 from running servers, and now expects 3. `TestCompleteExportWithoutAWholePeriodIsAViolation` tests the checker.
