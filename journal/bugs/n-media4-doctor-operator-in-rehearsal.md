# n-media4: during a rehearsal, doctor did not fail a revoked operator's link

**Found by** a tester (a model) of the client and report fixes.

**How it showed.** A revoked and a valid operator's link got the same warning about the rehearsal, with exit status 0.

**Cause.** During a rehearsal, `/api/meeting` answers 503 to every token of the meeting without verifying it. Operators' links work meanwhile.

**Fix.** After that response, doctor sends an operator's token to `/api/console/session`, which verifies it and checks its revocation.

**Test.** `TestTheConsoleJudgesAnOperatorsLinkDuringARehearsal`. In the tester's script, the valid link passes, and the revoked one fails with exit status 1.

**Cost.** One more request to each server in that case. Links of other roles still get the warning.
