# n-restore3: a backup that passes its check is damaged once restored

Found by a tester (a model) of saving, backup and restore.

**Symptom.** In 2 of 5 restores of a slow copy, the export exited with 1, and all servers reported missing chunks for good. All were from after the end.

**Cause.** The copy's ledger was later than its segments. Only an export of directories allowed for that (n-saving7).

**Fix.** A store learns the programme's extent from the notes that it reads and writes, and does not count later chunks as overdue.
The export treats an intact, reconciled server like a directory: it warns of those chunks.

**Test.** `TestRegionRestoredFromASlowBackupIsHealthyAndComplete`.

**Cost.** The loss of only off-air chunks from after the end no longer shows in a server's health, since such a disk equals a restored copy.
The server still fetches them. If the notes of the end are in a closed segment, it reports the chunks until the scrub has read that segment.
