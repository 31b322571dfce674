# n-choice3: "Sharing: off, servers only" was lost when disks were replaced

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After each server was drained, emptied and started, none had the choice, so the person's other devices linked to peers.

**Cause.** Only the page gave the choice to the servers. Nothing copied it, and a removed file could not be told from a missing one.

**Fix.** Each server copies the choices of all others at its start and every 10 s, and a drain waits until the siblings have them. A deselection leaves a hidden file, and the
later modification time counts. A server dates a new choice after the ones that it holds, so clocks need not agree. Existing files are unchanged. Backups omit
deselections, so a restore can bring a selection back, and never undoes one.

**Test.** `TestEveryKindOfStoredDataPassesThroughEveryOperation`, whose mark for the refill is gone, and `TestLatestServerOnlyChoiceCountsAfterAMerge`.

**Cost.** One request per pair of servers in 10 s, with the whole list after a change. A server with an empty disk answers without the choices until its first copy has ended.
Opposite choices that reach different servers of a partition are ordered by those servers' clocks.
