# S21: unreadable segments gave exit status 3

**Found by** a tester (a model), from a public bug report.

**Symptom.** After a start under root, the export had 689 of 2,698 saved chunks, and said that none was known to be missing.

**Cause.** The indexes and ledgers were unreadable too, so nothing listed the chunks, and a read error is only a warning.

**Fix.** An unsealed region makes the export incomplete if each of its sources has a segment of which neither the contents nor the index can be read.

**Cost.** None.

**Test.** `TestSegmentsThatNoServerCanReadMakeTheExportIncomplete`.
`TestUnreadableSegmentsPreventACompleteExportUntilTheyAreRead` had been changed to expect 3, and expects 1 again.
