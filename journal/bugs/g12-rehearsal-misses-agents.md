# G12: a restarted server kept agents out of a rehearsal

**Found by** a tester (a model) of the operator's tools and one of access control.

**Symptom.** A third of the idle agents never joined.

**Cause.** A server outside the rehearsal answered that none was running, and the agent believed the first answer.

**Fix.** A server that is starting or reserved answers 503, and the agent asks the others. The longest interval between two polls
is now 67.5 s.

**Test.** `TestServerOutsideARehearsalAcceptsNoCommandAndTurnsNoAgentAway`.

**Cost.** While no server answers, a poll asks all of them.
