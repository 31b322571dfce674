# A text log that all servers had lost was sealed again

**Found by** a tester (a model) of the fixes of S4 and S6.

**Symptom.** The sealed text log of a meeting was removed or truncated on every stopped server. After the start, export and backup exited with 0 without the votes.

**Cause.** Only the log itself recorded that it was sealed, so the sealer took what remained for the log of a meeting that had just ended.

**Fix.** Once the final seal is durable, a server creates an empty marker file for that meeting. With the marker and without the seal, its region adds no seal, and export and backup exit with 3
until a server or backup with the sealed log supplies it.

The recording's final seal was rejected as the evidence: a crash between the two seals, and every meeting of 1203d532, look the same.

**Cost.** One more file for each meeting. It follows the seal by a few seconds, and a meeting that was set aside without an end gets none.

**Test.** `TestSealedLogThatAllServersLostIsNotSealedAgain`.
