# n-archive8: an open prompt deleted the report of a later meeting without media

Found by a tester (a model) of the fixes to exports and deletions.

**Symptom.** `recording delete` prompted for a replaced sound check. The name was reused for a meeting with an attendee and no speaker.
The answer then deleted that meeting's attendance report, in 2 of 2 runs.

**Cause.** `DeleteConfirmedRecording` compared media, `IsWaiting` and `IsSetAside`, none of which had changed.

**Fix.** It also compares `HasEnded`. For a meeting that was replaced without an end it compares history notes too, since new ones show that it ran again.

**Test.** `TestConfirmationDoesNotDeleteALaterMeetingWithoutMedia`. On real processes the report stays on all three servers.

**Cost.** The operator repeats the command after such a change.

**Limit.** Reports are not compared. A later use without an end that writes neither media nor a history note counts as unchanged.
