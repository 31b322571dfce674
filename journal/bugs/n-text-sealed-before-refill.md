# A region sealed text that a replaced server had not refilled

**Found by** a tester (a model) of the fix of S4.

**Symptom.** One disk was replaced, and the only other holder crashed during the refill. Export and backup exited with 0, with 310 of 2,000 confirmed questions.

**Cause.** The text log used the recording's stale state, which ends when the chunks are reconciled.

**Fix.** After its start a store asks each sibling what it holds, and a meeting's log is stale until it has all of that. A stale log counts neither for a seal by all servers but one, nor as read in an export.

**Cost.** One request to each sibling at the start. A push, its reply and a listing have one more optional field each.

**Later.** A directory does not record this state; see n-text3.

**Test.** `TestStoreIsStaleUntilItHasTheRecordsOfAllSiblings`, `TestServerWithStaleTextDoesNotCountAsRead`.

**A regression of this fix.** Each change of meeting opened a new store, which asked again. With one server down, the next meeting's text stayed stale and its export exited with 3
(`TestMeetingThatStartsWithAServerDownExportsAsComplete`, in CI). The replies now last for the process.
