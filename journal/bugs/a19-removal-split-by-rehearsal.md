# A19: a rehearsal split the removals

**Found by** a tester (a model) of access control.

**Symptom.** A server that restarted during a rehearsal lacked a removal, and the removed producer ended the meeting there.

**Cause.** Rehearsing servers do not replicate the meeting's control log. Since 3e9d211 one restarted server waits, but a whole
region, or a server that missed the start, still took commands.

**Fix.** Rehearsing servers renew a reservation on all others every 0.5 s, and a reserved server refuses commands. If it is live
or has other commands, the rehearsal ends everywhere, and the logs merge.

**Test.** `TestServerOutsideARehearsalAcceptsNoCommandAndTurnsNoAgentAway` and `TestRehearsalEndsForARegionThatLacksARemoval`.

**Cost.** Such a server ends a rehearsal early. Each pair of servers exchanges four requests a second during one.
