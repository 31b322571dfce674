# B36: a deletion erased a region whose servers were starting

Found by a tester (a model) of the clients' recorded history.

**Symptom.** `recording delete` in a live meeting exited with 1, and the recording of a restarting region was gone.

**Cause.** Each server decided alone, and one that had just started had seen no recent media.

**Fix.** The two-phase deletion of B2 also covers this: a server refuses until it has recovered and knows the phase.

**Test.** `TestRefusedDeletionDeletesNothing`, `TestStartingServerRefusesADeletion`. The original case keeps both speakers' audio.

**Cost.** None beyond B2.
