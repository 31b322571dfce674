# n-restore4: with one server down at `meeting start`, the next export exits with 1

Found by a tester (a model) of saving, backup and restore.

**Symptom.** Two of three servers ran throughout, and the export had every frame. It still called both unconfirmed, in 2 of 2 runs. A rehearsal did the same.

**Cause.** Each mode of the process creates a store, and a new store is stale until it has reconciled with every sibling.

**Fix.** A store that is not stale hands its holdings to the next store of the process, in memory. That one is not stale if its recovery
finds all of them and the region has the same servers. This covers starts, rehearsals and reloads.

**Tests.** `TestMeetingThatStartsWithAServerDownExportsAsComplete`, `TestHandoverEndsTheStaleStateOnlyForTheSameDiskAndServers`.

**Cost.** None found.
