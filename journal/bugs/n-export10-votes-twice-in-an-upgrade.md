# n-export10: an export during an upgrade counted each vote twice

**Found by** a tester (a model) of the operator's tools.

**Symptom.** One region ran 1203d532 and another this release. `polls.csv` of an earlier meeting had 4:4 for 2:2, with exit status 0.

**Cause.** The export united a vote with its masked copy only for directories. It assumed that a running server masks what it serves.

**Fix.** It does so for every source. The step changes no vote that is already masked.

**Cost.** One more pass over each server's text.

**Test.** `TestVoteCountsOnceIfOnlySomeRunningServersMaskIt`.
