# n-absent2: the reason for a status 3 was false

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A speaker was connected on air, never published, and quit before the end. The export exited with 3, and said that they had no connection.

**Cause.** The status is intended: such a speaker can have published offline afterwards, and no report closes that period. The message and the manual stated a narrower rule.

**Fix.** Both now say that the connection was missing at the end of the period. A record of the clean exit was rejected, since it would not show what a later offline start captured.

**Cost.** None.

**Test.** The tests in `absent_speaker_test.go` have the status.

**Open.** A load script that brings guests on stage who never connect, and returns them to the audience, gets 3 from every export, backup and restore, also on 2b49a263. Nothing is missing there,
but the servers cannot tell it from a guest who spoke offline. No fix was attempted.
