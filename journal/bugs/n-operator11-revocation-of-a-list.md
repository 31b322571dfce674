# n-operator11: a list of operators was "revoked" as one subject

**Found by** a tester (a model) of the operator's tools.

**Symptom.** `revoke --operator a,b` exited with 0, and both links still worked.

**Cause.** Only removals were checked for lists.

**Fix.** The server refuses a subject with a separator. The same tester suspected that `meeting retention` deletes rehearsals' reports without
`--yes`; it now names them and asks.

**Test.** `TestListOfOperatorsIsNotRevokedAsOneSubject` and `TestRetentionNamesTheRehearsalReportsThatItWouldDelete`.

**Cost.** None. That a producer's removal also blocks an operator's subject is intended; see bugs/a6-operator-revocation.md.
