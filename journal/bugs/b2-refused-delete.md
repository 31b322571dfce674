# B2: a refused deletion erased the recording

Found by a tester (a model) of the previous round.

**Symptom.** With one server cut off for 6 s, `recording delete` of a live meeting failed, and the whole recording was erased after the heal.

**Cause.** The idle server deleted on its own, and its tombstone spread.

**Fix.** Deletion has two phases. Every server must agree before any deletes, a live meeting is refused, and a tombstone lists its chunks. See
`recording-deletion.md`.

**Test.** `TestRefusedDeletionDeletesNothing`. In the original case all frames survive.

**Cost.** A deletion needs every server, or `--without`.
