# n-archive3: with a server down, speakers keep the spool of a meeting that an earlier build deleted

Found by a tester (a model) of the fixes to stores and exports. The fix of n-faults5 caused it.

**Symptom.** 9acb7ff deleted an ended meeting. After the upgrade, two servers were restarted without the third. A returning speaker kept about 400 frames in its spool.
With all three servers it discards them.

**Cause.** `isDeletionUnconfirmed` answers no poll until every sibling has been listed, since the tombstone does not say whether the meeting had ended.

**Why a discard is unsafe.** The two servers have the same tombstone and ended control log if they missed a later meeting of that name, and learned its end from another region.
Then the spool can hold the only copy of that meeting's media. `TestEarlierTombstoneDoesNotDiscardTheSpoolOfALaterMeeting` has that history.
Answering only speakers whose epoch the tombstone lists would not help, since one program can run through both meetings, as in that test.
A delayed discard is the safe side.

**Fix.** A tombstone of an earlier build is [never final](../decisions/recording-deletion.md). The servers acknowledge the chunks that it lists and save the others, so the spool empties.

**Test.** `TestOldTombstoneLetsASpeakerEmptyItsSpoolWhileASiblingIsDown`.

**Cost.** Those other chunks stay on the servers until the deletion is repeated.
