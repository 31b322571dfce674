# n-saving5: a restart of the restored server brought a deleted recording back

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** As n-operator2, but the restored server restarted once while a sibling was down. It kept the recording for good.

**Cause.** Only the absence of a ledger and a tombstone identified a disk of version 1, and the first start writes both.

**Fix.** A tombstone of version 1 also applies to a disk whose ledger was not final at the start, once it has reconciled with every sibling.

**Test.** `TestVersion1DeletionAppliesAfterARestartOfTheRestoredServer`.

**Cost.** None. If another restored server has added its chunks to the tombstone by then, only those are deleted.
