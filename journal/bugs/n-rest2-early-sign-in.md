# n-rest2: an early sign-in issued a link for the previous meeting

**Found by** a tester (a model), as a lead.

**Symptom.** The docs ask people to sign in early, but a meeting opens only 30 minutes before its start. An earlier sign-in gave a link for the previous meeting,
which never admits to the scheduled one.

**Cause.** Sign-in always named the current meeting.

**Fix.** If that has ended, an attendee gets the next meeting that is scheduled to start within `token_lifetime`. Speakers and producers keep the ended one,
since they resend and read its recording.

**Test.** `TestSignInSelectsTheMeeting`. It has not run on separate processes.

**Cost.** An attendee who signs in too late for a meeting can see the next one's start instead of the end.

**Later.** That left a current meeting that has not gone live. A sound check that is over has the same state as a meeting that is about to go live, so no rule can select
between them. The sign-in URL now names its meeting. One without a name still means the current meeting.

**A related lead is no bug.** Starting another meeting after a scheduled opening cancels that opening on purpose, since the schedule would otherwise undo the operator's command.
`TestFindDueMeeting` covers it, and `docs/operations/meetings.md` states it.
