# W12: a speaker's rehearsal link was refused

**Found by** a tester (a model) who followed the manual.

**Cause.** `token --meeting '(rehearsals)' --csv` keeps each row's role, and the rehearsal admitted only attendees and relays.

**Fix.** A rehearsal admits any rehearsal link, as an attendee. That also repairs the links that were already sent. It costs nothing.

**Test.** `TestRehearsalLinkOfAnyListedPersonIsAccepted`.
