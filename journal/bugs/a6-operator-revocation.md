# A6: a removed operator's link still worked

**Found by** a tester (a model) of the previous round.

**Symptom.** After "Removed", the link exported and deleted for 14 days.

**Cause.** Operators' tokens were not checked against the log.

**Fix.** Since 3e9d211 a removal applies to them during that meeting, `meshrelay revoke` applies to all meetings, and the links last 12 hours.

**Test.** `TestRevokedOperatorIsRefusedByEveryAPI` and `TestTokenGivesOperatorsShortValidity`, on real processes.

**Cost.** A producer can block an operator's subject until the next meeting. The operator then needs a link with another subject.
