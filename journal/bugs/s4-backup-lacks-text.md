# S4: A backup without the meeting's text was "whole and sealed"

**Found by:** a tester (a model) of the record of clients' requests.

**Symptom.** A server that had missed the text was backed up and restored. Backup, restore and export exited 0, with 0 of 20 votes.

**Cause.** No seal covered text, and an absent log counted as empty.

**Fix.** Each region seals the text log of every meeting, also an empty one, with a record that lists what all its servers, or all but one, hold. A backup needs that record and all that it lists. An export needs it, or the logs of all servers but one. The file `text-sealing` tells such a directory from that of an earlier release, which keeps the earlier rule.

**Test.** `TestBackupAndExportFailWithoutTheWholeTextAndAServerRepairsIt`, `TestRegionThatIsRestoredWithoutItsTextStaysUnverified`, and `seal_test.go` in `textlog`.

**Cost.** A backup waits up to 6 s more. A vote that is in flight at the end can get 503. A region that is restored from a backup without a seal of the text adds none, so that meeting stays unverified unless another region has the seal.

**Rejected.** The vector in the recording's seal: that travels in datagrams and is made in the simulated core, which has no text. One seal for each server: a backup would have to know the region's members at that time.
