# n-commands2: an operator's request that waited in a paused server overrode a later one

**Found by** a tester (a model) of the fixes to commands and rehearsals.

**Symptom.** A retention of 1 day replaced a later one of 365, an earlier start time returned, and a rehearsal started after its stop.

**Cause.** The check of A22 covered only the meeting's log.

**Fix.** It covers the installation's log too. The start of a rehearsal carries the time since the pause began, and a server that was told
to stop a rehearsal in that time refuses it.

**Test.** `TestQueuedRequestDoesNotOverrideALaterScheduleCommand` and `TestRehearsalStopIsAnsweredAndHoldsDespiteAPausedServer`. The rule
for two starts of different meetings has no test.

**Cost.** Such a request also gets 409 if it was sent in the first second after the pause.
