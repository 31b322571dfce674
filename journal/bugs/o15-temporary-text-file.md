# O15: An interrupted rewrite kept a deleted meeting's questions

**Found by:** a tester (a model) of the operator's tools.

**Symptom.** After a crash during a rewrite, `text/.replace-*` kept thousands of named questions through a deletion and an erasure.

**Cause.** Nothing removed temporary files from that directory.

**Fix.** Each application of the policies removes them, and a deletion or an erasure fails if it cannot.

**Test.** `TestFileOfAnInterruptedRewriteIsRemoved`.

**Cost.** One listing of the directory a second.
