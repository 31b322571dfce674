# n-saving7: a slow backup of a running server is reported as damaged

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** A speaker's program stayed connected after the end. In 4 of 6 copies that took 6 s, the export reported missing chunks and exited with 1.
They were all from after the end.

**Cause.** Off-air media is still recorded then, and the copy can have a later ledger than segment.

**Fix.** A speaker that knows of the end reports its last on-air chunk (see B21), and each server marks the end in its history. An intact directory
need not hold the chunks after those points. The export warns of them, and exits with 0.

**Test.** `TestBackupWhoseLedgerIsCopiedAfterItsSegmentsIsComplete`. `TestBackupWhoseSegmentsAreFromBeforeTheEndIsNotComplete` checks that a
real loss still counts.

**Cost.** `--raw-chunks` from such a copy lacks those off-air chunks. A program that starts during the copy has no report in it, so its chunks can still count as missing.
