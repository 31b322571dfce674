# A sealed backup lacked a dismissal from after the end

**Found by** a tester (a model) of the fix of S4.

**Symptom.** A server stopped after the end, and a producer then dismissed a question. That server's backup exited with 0, and its restore had the question as published.

**Cause.** No seal lists a record from after the end, and a backup compared only the control logs with those of the siblings.

**Fix.** The siblings also report their text records, without trailing seals. A copy of a sealed meeting that lacks one exits with 3.

**Cost.** A backup waits up to 5 s for those records. The listing between servers has one more optional field.

**Later.** n-text3 covers a backup without `--config`, and the restore.

**Test.** `TestBackupWithoutTheTextOfASiblingIsUnverified`, `TestSubmissionsHaveALateDecisionAndNoSeal`.
