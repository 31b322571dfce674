# n-deletion3: a deleted chunk was acknowledged before its tombstone was durable

**Found by** campaign seed 9500391.

**Symptom.** A sound check was cleared while all disks of the region were slow, and then all servers lost power. The export exited with 1 for 153 acknowledged chunks, for good.

**Cause.** A server acknowledges the chunks of its tombstone, so that the speaker drops them. It did so from memory. The power loss undid the pending deletion, and the speaker then counted chunks as saved that no disk had.

**Fix.** A server acknowledges a deleted chunk only once the tombstone is on its disk.

**Cost.** A speaker keeps those chunks for one write longer.

**Test.** `TestSpeakerKeepsDeletedChunksUntilTheTombstoneIsDurable`, and the seed in `TestExportIsCompleteAfterAPowerLossUndoesADeletion`.
