# n-backup13: a partly transferred backup restored with 0, without any text

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A backup was copied in name order, and the copy interrupted. Restore, export and the next backup exited with 0 without captions, questions, votes or reports.

**Cause.** The identity marks a finished backup, and sorts before `text/` and `text-sealing`. Without that marker, the directory looked like one of a release without seals of text.

**Fix.** The identity of a backup lists the sizes of its other files, so no subset has the mark of a finished backup without the list. A restore exits with 3 if one is absent or differs, and recreates the empty markers, so that the
export stays at 3. An export of the directory expects the seal too. Taking the ledger's version as the evidence was rejected: a backup of an earlier release's directory also has today's ledgers.

**Cost.** A field in a backup's identity, which earlier releases take for damage. Earlier backups have no list, so their partial copies are still not detected.

**Test.** `TestRestoreOfAPartialTransferIsNotComplete`.
