# n-archive4: a left-out server's media of a deleted meeting was copied to its siblings

Found by a tester (a model) of the fixes to stores and exports. The fix of n-faults5 caused it.

**Symptom.** A server outlasted its siblings by 9 s, and was left out of the deletion of a meeting without an end. When it returned, both siblings copied its 449 frames.

**Cause.** Its isolation notes from before the deletion counted as a later meeting, and reopened the tombstone.

**Fix.** Isolation notes count only if the tombstone lists no note of the same server start. A server that was down during the deletion has a new start afterwards.

**Test.** `TestDeletionAppliesToAServerThatOutlastedItsSiblings`.

**Cost.** If `--without` names a server that still runs the meeting, the deletion applies to that start too, as in 9acb7ff.

**Limit.** A start that never reached a sibling leaves the same chunks before a deletion as after it. No message passes between it and the holders in either order, so their files are equal too. Only calendar clocks could order the two, and a wrong one
would delete a later meeting's report. So it reopens the tombstone, and the deletion has to be repeated.

**Closed.** A [deletion is now final](../decisions/recording-deletion.md), so the order does not matter. The returning server also deletes what only it had.
The test is `TestDeletionAppliesToAServerThatRestartedWithoutItsSiblings`.
