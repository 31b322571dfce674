# n-commands5: with a paused server, a rehearsal's stop got no answer

**Found by** a tester (a model) of the fixes to commands and rehearsals.

**Symptom.** The connection closed, and an interrupted `rehearse` wrote no report.

**Cause.** While the request waited for the paused server, a renewal learned of the stop from a sibling and aborted the rehearsal, which
closed the listener. The reservations of A19 had introduced this.

**Fix.** A server ignores an abort of its rehearsal while it runs a stop request, which switches it afterwards.

**Test.** `TestRehearsalStopIsAnsweredAndHoldsDespiteAPausedServer`.

**Cost.** That server returns to the meeting up to 4 s after the others.
