# n-saving6: a deletion succeeded and left segments that were copied back

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** A deleted recording was copied from a backup into its running server. A second deletion exited with 0 and left it there.

**Cause.** A segment counted as foreign only if its sequence number was one that the server had not used yet.

**Fix.** In a meeting with a deletion, every segment that the server does not track is foreign. A deletion lists the directory before it answers, and
fails if there is one. A restart removes the copies.

**Test.** `TestDeletionFailsIfDeletedSegmentsWereCopiedBack`.

**Cost.** One directory listing for each deletion.
