# S19: a damaged ledger or tombstone was neither repaired nor alerted

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A truncated ledger or tombstone stayed so while the server ran, and its backup exited with 1. The control log of an earlier meeting was repaired without an alert.

**Cause.** The scan covered only segments and the identity.

**Fix.** The store keeps the size and checksum of each ledger and tombstone, compares them at each listing of the directory, and writes the file again from memory.
The refill counts each earlier control log that it finds damaged or gone.

**Cost.** One small read for each of those files every 5 s or more.

**Test.** `TestDamagedLedgerAndTombstoneAreReportedAndRepaired`, `TestDamagedEarlierControlLogIsCountedOnce`.
