# n-stores2: a second restored disk of the previous release kept deleted chunks

Found by a developer (a model) from reading the fix of n-operator2, and reproduced in the simulator.

**Symptom.** One restored server had applied a deletion of version 1. A second one restarted before it reached its siblings, and kept the chunks that only it had.

**Cause.** After a restart the disk has a ledger, and then only a tombstone without chunks applied to it. The first server had added its chunks to the tombstone.

**Fix.** The ledger lists the disk's chunks of version 1 until the server has heard from every sibling that there is no deletion.

**Test.** `TestVersion1DeletionAppliesToASecondRestoredDisk`.

**Cost.** An optional third set of ranges in the ledger.
