# n-deletion2: A sound check that df5f54c deleted makes the export incomplete

**Found by** a tester (a model) of the operator's tools.

**Symptom.** df5f54c recorded and deleted a sound check. After the upgrade the speaker's program resent it. The export had all on-air frames, and exited with 1 because it withheld those 5 s.

**Cause (read).** That release keeps saved chunks in the spool after a stop, its tombstone lists no chunks, and its deletion removed the notes that dated the epoch.

**Fix.** An export and a backup count an epoch as deleted if the meeting has a tombstone, version 1 named its speaker, and the epoch precedes both the speaker's first later binding and the start of every server
in the history. The tester's steps now give 0 and 0.

**Cost.** None measured.

**Open.** The servers still store the resent chunks until the meeting is deleted, and `TestVersion1DeletionAppliesToAVersion1Spool` stays marked. The spool's files of that release equal today's.
Deleting whatever a spool without an epoch log resends was rejected: a lost epoch log would then destroy on-air media.

**Test.** `TestOnlyEpochsFromBeforeTheUpgradeCountAsDeletedByVersion1`.

**Attempt.** A server with a tombstone of version 1 deleted each resent chunk whose epoch is older than its own oldest history. That passed the marked test, and deleted 300 chunks of a later meeting in
`TestEarlierTombstoneDoesNotDiscardTheSpoolOfALaterMeeting`: a server that was down, or has a new disk, lacks the history of an epoch that is not deleted, and its tombstone spreads. The export can use that rule because it reads all servers and destroys nothing. It was dropped.
