# n-faults5: the deletion of a sound check applied to the later meeting

**Found by** a tester (a model) of the record under random faults.

**Symptom.** A sound check was set aside and deleted while two servers of a region were down. The third missed the real meeting. When it returned,
the region deleted its report and stopped replicating the recording, and two drained disk replacements lost all 600 frames.

**Cause.** Any meeting other than the current one got a closed tombstone. Only a server that holds it while the meeting runs reopens it.

**Fix.** If the schedule of every answering server says that the meeting was set aside, the tombstone stays open, as for a current meeting that waits.
`meeting delete` still closes it, since that meeting cannot be started again.
That left names which `deployment.yaml` selects again. A tombstone now says whether the meeting had ended. A server that records a meeting before
its end without some sibling adds an isolation note each second. Unless the meeting had ended, a server with such a note that the tombstone
does not list refuses the closing, and a holder that sees one reopens it. A holder also reopens it when it opens the meeting again.
If an earlier build wrote the tombstone, its holder tells no speaker to discard its spool until it has heard all siblings.

**Test.** `TestDeletionOfASoundCheckThatWasSetAsideKeepsTheMeetingOpen`, `TestTombstoneOfTwoServersSparesTheMeetingThatBothMissed` and `reopen_test.go`.
On real processes with two holders, 9acb7ff lost the report and had 0, 0 and 475 frames. Now the report is whole, and each server has 477.

**Cost.** Protocol 5. `recording delete` keeps the report of a meeting that was set aside. If a meeting has no end and a left-out server recorded it
alone, that server's report stays until the deletion is repeated. One note a second while a sibling is down and media flows.

**Later.** A meeting without any speaker or command wrote no chunk, and so no note. An idle server now adds one note once a sibling has been silent for 5 s.
`TestTombstoneSparesALaterMeetingWithoutSpeakersOrCommands` shows it. On real processes that meeting's report was lost, and now stays.
That left a meeting of under 6 s, whose report a server saves when it stops. A live server now adds the note as soon as it counts an attendee, which takes that attendee's first usage report.
`TestFirstAttendeeOfAnIdleMeetingAddsAnIsolationNoteIfASiblingIsDown` shows it. On real processes such a report was lost, and now stays, with an agent and with a direct viewer.

**Limit.** If an earlier build also recorded the later meeting, it left no notes. Its files are then those of a server that recorded before the
deletion, to which the deletion must apply. A left-out server can have recorded, gone live and ended the meeting in either order with the deletion, and
a tombstone has no time. So any rule that keeps the later meeting also keeps a deleted one.

**Closed.** A [deletion is now final](../decisions/recording-deletion.md), so no later meeting has the name, and the notes and their tests are gone. A tombstone of an earlier build covers
only its listed chunks. The tests are `TestDeletedMeetingCannotRunAgain` and `old_tombstone_test.go`.
