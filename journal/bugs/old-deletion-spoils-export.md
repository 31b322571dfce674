# n-deletion2: A sound check that df5f54c deleted makes the export incomplete (open)

**Found by** a tester (a model) of the operator's tools.

**Symptom.** df5f54c recorded and deleted a sound check. After the upgrade the speaker's program resent it. The export had all on-air frames, and exited with 1 because it withheld those 5 s.

**Cause (read).** That release keeps saved chunks in the spool after a stop, its tombstone lists no chunks, and its deletion removed the notes that dated the epoch.

**State.** No fix was attempted, and `TestVersion1DeletionAppliesToAVersion1Spool` is marked. A fix needs to tell a chunk of that release from a later one, so that the tombstone can cover it.
