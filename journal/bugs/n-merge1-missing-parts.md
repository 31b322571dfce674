# n-merge1: `bench merge` invented violations if parts were missing

**Found by** a developer (a model), in a [run on machines](../measurements/pages-on-machines.md).

**Symptom.** Without three workers' parts, the invalid report counted millions of `wrong_chunk`.

**Cause.** Played frames are compared with the speakers' logs, and an absent log read as "never sent". The checks of the recording, the backbone and the cap also compare several workers.

**Fix.** With a part missing, the report has only the violations that the present workers counted, and its reason for being invalid says so. It fails as before. **Cost.** None.

**Test.** `TestPartialSummaryHasOnlyTheViolationsThatItsShardsSaw` counted 3,628 `wrong_chunk` before.
