# n-faults1: a meeting came back live after a forced start

**Found by** a tester (a model) of the record under random faults.

**Symptom.** A region was down at a forced start. If the meeting had been live only there, it stayed `planned`, and its next start aired the speaker at once.
If another region had ended it, the returning region reopened it live, with a removed attendee, and an export from the directories exited with 1.

**Cause.** A restarted server leaves a superseded meeting before its catch-up, so it could not end it. Opening a meeting ignored the end in the
installation's log. Logs of earlier meetings were merged only among siblings.

**Fix.** After its catch-up, a server records the end of each earlier meeting whose stored log has a `go_live` or an end. A meeting with a recorded end
is in the phase `ended`, whatever its own log says. Once all siblings have answered, a server adds other regions' entries to its earlier logs.

**Test.** `TestRegionThatWasDownAtAForcedStartEndsItsLiveMeeting` and `TestRegionThatMissedTheEndOpensTheMeetingAsEnded`.
On real processes, both scenarios now air 0 frames, and the export exits with 0.

**Cost.** Each server lists the other regions' logs every 30 s, and more often while one is down. A stored `go_live` that was still pending also ends its meeting.
No `end_meeting` entry is added for a region that was down until the meeting is reopened (n-saved1). Until then, that meeting's export needs running servers to exit with 0.
