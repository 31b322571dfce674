# n-restore9: after a restore, a reconnection hid a lost resend

**Found by** a tester (a model) of the operator's tools. It was a regression of the fix of S20.

**Symptom.** A speaker was offline at the end, and a backup exited with 3. The speaker resent 10 s, and the region was restored. Once that speaker had reconnected, as the export advised, it exited with 0 without those 10 s.

**Cause.** A start with an empty spool closes the previous epoch, and a connection clears an absent speaker. Both assume that the servers still have all that they saved.

**Fix.** `recording restore` records which speakers were unfinished or absent in the backup. For those, only resent media closes an epoch or a period. The record is a mark among the signers of the seal, which
siblings and other regions already merge. `Ledger.IsRestored` was rejected: with a final seal it means that the text is unproved, so a backup of 1203d532 would never have reached 0 after a real resend.

**Cost.** If such a speaker had nothing left to send, the export stays at 3 until they are removed. That also follows the restore of one server, which needs none. No format changes.

**A regression of this fix.** At first a resend did not close the earlier epochs of its program either, so a whole recording stayed at 3 if the encoder had reconnected. A tester (a model) found that.
A report names all on-air chunks of an epoch that had ended, so only the latest epoch of a report needs its own resend (`TestResendAfterARestoreClosesTheEarlierEpochsOfItsProgram`).

**Test.** `TestReconnectionAfterARestoreDoesNotHideALostResend`.
