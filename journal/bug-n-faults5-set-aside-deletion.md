# n-faults5: the deletion of a sound check applied to the later meeting

**Found by** a tester (a model) of the record under random faults.

**Symptom.** A sound check was set aside and deleted while two servers of a region were down. The third missed the real meeting. When it returned,
the region deleted its report and stopped replicating the recording, and two drained disk replacements lost all 600 frames.

**Cause.** Any meeting other than the current one got a closed tombstone. Only a server that holds it while the meeting runs reopens it.

**Fix.** If the schedule of every answering server says that the meeting was set aside, the tombstone stays open, as for a current meeting that waits.
`meeting delete` still closes it, since that meeting cannot be started again.
It also stays open for any meeting without an end if only one server of some region answers, since `deployment.yaml` can select its name again.

**Test.** `TestDeletionOfASoundCheckThatWasSetAsideKeepsTheMeetingOpen` and `TestTombstoneOfASingleServerSparesTheMeetingThatItMissed`.
On real processes, the report is whole and all three servers have 600 frames.

**Cost.** In both cases `recording delete` keeps the report, and says so.

**Not covered.** Tombstones that were closed before this fix, and a reused name that runs while two or more servers of a region, all holders of its tombstone, are down.
`TestTombstoneOfTwoServersSparesTheMeetingThatBothMissed` shows the second case, and is marked as expected to fail.
