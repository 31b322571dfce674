# n-commands6: an unseen unmute kept a speaker on air

**Found by** a tester (a model) of the fixes to commands and rehearsals.

**Symptom.** `move_backstage` got 409 after an unmute that its sender had not seen.

**Cause.** The check of A22 took every on-air command about the speaker for the opposite of a move backstage.

**Fix.** A move backstage conflicts only with an unseen move on stage, which is a later decision about the same state.

**Test.** `TestMoveBackstageIsAcceptedAfterAnUnseenUnmute`.

**Cost.** None.
