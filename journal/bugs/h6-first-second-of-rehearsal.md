# H6: requests in a rehearsal's first second were lost

**Found by** a tester (a model) of the operator's tools and one of access control.

**Symptom.** A stop, a `go_live` or a drain was acknowledged and had no effect. Two starts split the servers, and an abandoned one
ran on one server.

**Cause.** Requests went to channels of the `Server` that was being replaced. The check before a start reserved nothing.

**Fix.** `ProcessState` holds the agreed rehearsal and drain for the whole process. A start reserves all servers, and is undone if
one refuses or its client leaves. Of two starts the lower key wins. Servers remember a stopped rehearsal, and tell any that still
runs it. The new test then failed in 2 of 20 runs: after a quick stop only one of two servers had reopened, and it waited for the
third. A sibling that has caught up now counts like one with a handover.

**Test.** `TestRequestsInTheFirstSecondOfARehearsalAreAppliedOrRefused`, `TestOnlyOneOfConcurrentRehearsalsStarts`,
`TestAbandonedRequestStartsNoRehearsal` and `TestReopenedServerCatchesUpFromASiblingThatKeptRunning`.

**Cost.** If the starting server dies, the others refuse commands for up to 12 s.
