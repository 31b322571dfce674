# A deletion returned before its last chunks were gone

**Found by** `TestEveryKindOfStoredDataPassesThroughEveryOperation`, in 1 of 20 runs.

**Symptom.** A server still had a segment and a ledger when `recording delete` had exited with 0. They went within a second.

**Cause.** The tombstone lists the chunks of the preparation. Those stored between that and the commit were added only by the next pass over the ledgers.

**Fix.** The commit adds them.

**Cost.** None.

**Test.** `TestFinalDeletionHasRemovedTheChunksFromAfterItsPreparationWhenItReturns`.
