# n-text-sealed-again: A text log that all servers lost is sealed again

**Found by** a tester (a model) of the fixes of S4 and S6.

**Symptom.** The sealed text log of a meeting was removed or truncated on every stopped server. After the start, export and backup exited with 0 without the votes.

**Cause.** Only the log itself records that it was sealed, so the sealer takes what remains for the log of a meeting that has just ended.

**Open.** No fix was tried. The recording's final seal cannot serve as the evidence, since a crash between the two seals, and every meeting of 1203d532, look the same.
The ledger has to record the text's seal, which changes its format. `TestSealedLogThatAllServersLostIsNotSealedAgain` is marked.
