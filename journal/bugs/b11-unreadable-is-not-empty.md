# B11: unreadable or damaged segments gave a complete export

Found by a tester (a model) of the previous round.

**Symptom.** After a run as root, or with 1 MiB of the only copy zeroed, the export lacked saved chunks and exited with 0.

**Cause.** A server forgot what it could not read, so nothing was known to be missing.

**Fix.** A ledger keeps the acknowledged chunks, and an export names those that it could not read. See `recording-integrity.md`.

**Test.** `TestUnreadableSegmentsMakeTheExportIncompleteUntilTheyAreRead`, `TestLossOfTheOnlyCopyMakesTheExportIncomplete`. The first original case
exits with 1, and in the second the damage is repaired in time.

**Cost.** One small synced file a second.
