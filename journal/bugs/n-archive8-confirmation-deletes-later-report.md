# n-archive8: an open prompt deleted the report of a later meeting without media

Found by a tester (a model) of the fixes to exports and deletions.

**Symptom.** `recording delete` prompted for a replaced sound check. The name was reused for a meeting with an attendee and no speaker.
The answer then deleted that meeting's attendance report, in 2 of 2 runs.

**Cause.** `DeleteConfirmedRecording` compared media, `IsWaiting` and `IsSetAside`, none of which had changed.

**Fix.** It also compares `HasEnded`. For a meeting that was replaced without an end it compares history notes too, since new ones show that it ran again.

**Test.** `TestConfirmationDoesNotDeleteALaterMeetingWithoutMedia`. On real processes the report stays on all three servers.

**Cost.** The operator repeats the command after such a change.

**Later.** A later use with `start_live` and without an end writes neither media nor a history note, and still counted as unchanged. Each server now
lists the keys of the report's files when it prepares a deletion, and a new key refuses the answer. Every run of a server has its own key.

`meeting delete` and the console's Delete had the same mistake, also for a later use with media. A planned meeting's revision came from the schedule, which
does not know what `deployment.yaml` selects. It now includes the server's run, so a restart, a reload, a rehearsal or another meeting during the prompt refuses the answer.

`TestConfirmationDoesNotDeleteTheReportOfALaterIdleMeeting` runs both commands against real servers.
