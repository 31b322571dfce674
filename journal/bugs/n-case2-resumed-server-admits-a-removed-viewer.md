# n-case2: a resumed server admitted a removed viewer

**Found by** a tester (a model) with a record under random faults.

**Symptom.** A server that had been paused during a removal answered that person's `GET /api/events` with 200, and the report listed them for a second.

**Cause.** Only console and recording requests waited for the commands of the pause. A page was also counted before its removal was checked.

**Fix.** Event streams and WHEP offers wait too, and the check comes first.

**Test.** `TestResumedServerRefusesAViewerWhoWasRemovedDuringItsPause`.

**Cost.** A resumed server that reaches no other answers these requests with 503 and `Retry-After` for a few seconds.
