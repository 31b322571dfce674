# B20: a backup copied into a running server made new chunks unreadable

Found by a tester (a model) of the operator's tools.

**Symptom.** The meeting was shown as saved, and the export lacked it.

**Cause.** The server appended to the copied segment, whose header has another salt.

**Fix.** An append names the size that it expects, and fails if the file differs or was replaced. The server then writes that segment's chunks from
memory to a new name. It refuses a deletion while it has segments that it did not load. The manual now has a backup and restore procedure.

**Test.** `TestChunksStayReadableWhenABackupIsCopiedIntoRunningServers`, `TestExclusiveAppendRefusesAFileThatAnotherProgramChanged`. The original case
lacks 0 of 604 frames.

**Cost.** Two stat calls for each group commit.
