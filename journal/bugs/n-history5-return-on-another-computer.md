# n-history5: a backup exits with 1 after a speaker crashed and returned on another computer

Found by a tester (a model) of the record under faults.

**Symptom.** An on-air speaker's program was killed, and continued with an empty spool. The export of a backup exited with 1, although the manual
named only speakers who never returned.

**Cause.** Only a program that has read the first spool can report where its media ends.

**Why the exit code stays.** In one history that spool is empty. In the other the computer was cut off, captured more, and resends it after the copy.
Both leave equal copies, and the second is B21. So the manual was wrong, and the return must be on the same computer.

**Test.** `TestBackupFromBeforeAResendIsNotComplete` covers a spool that is resent after the copy. No test adds the second computer.
