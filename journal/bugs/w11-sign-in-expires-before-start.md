# W11: a sound check let sign-in issue links that expired before the start

**Found by** a tester (a model) of the operator's tools.

**Cause.** `?meeting=NAME` was checked against the start time only if the servers ran another meeting.

**Fix.** An attendee's sign-in to the current meeting gets the same check while that is waiting. Speakers and staff need their links for the sound check, so they still get one that lasts `token_lifetime`.
The cost is that a test attendee of a sound check must omit `?meeting=`.

**Test.** `TestSoundCheckIssuesNoAttendeesLinkThatExpiresBeforeTheStart`.
