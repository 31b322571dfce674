# G15: a rehearsal ignored a site's disabled peering

**Found by** a tester (a model) of access control.

**Symptom.** The site's agents sent each other 109 MB.

**Cause.** The command is in the meeting's control log, and a rehearsal has its own.

**Fix.** The rehearsal's subnet map has `peering` off for those sites. Repeating the commands would leave a gap at the start.

**Test.** `TestRehearsalKeepsASitesPeeringOff`.

**Cost.** None.
