# n-backup11: a backup that reached no other server exited with 0

**Found by** a tester (a model) of the operator's tools.

**Symptom.** One of three servers was down during a meeting. Another failed and was retired. The backup of the first, while the last did not answer, exited with 0 without that meeting.

**Cause.** One unread sibling was tolerated, since a confirmed record is on two servers. The retired server was not counted.

**Fix.** If a sibling does not answer, those that were retired since the server last ran count as unread too. If none answers, so do all that the region ever had.

**Cost.** In a region that was reduced to two servers, a backup exits with 3 while the other one is down.

**Test.** `TestBackupCountsASiblingThatWasRetiredSinceItsServerRan`.
