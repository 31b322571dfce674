# n-archive9: a backup counts as incomplete if a speaker is killed at the meeting's end

Found by a tester (a model) of the fixes to exports and deletions, as a lead. It was a cost of the fix of B21.

**Symptom.** A speaker's program was killed 5, 20 and 100 ms after the request for the end. The export from copies of the data directories exited with 1, although it had the
same frames as the one from the running servers, which exited with 0. With 50 ms, 200 ms and 1 s, both exited with 0.

**Cause.** A speaker reports the end of its on-air media in its next poll, within 50 ms of learning of the end, or later if its frames are delayed. Until then its last report says that it is on air.

**Why it stayed.** A speaker that is cut off at that instant leaves the same files. Its encoder can still deliver frames from before the end, which it resends after the copy.
Only the speaker knows how late its frames are, so frames up to the end do not prove that none follows. Exit code 0 would be wrong for that history.
The running servers export with 0, and so does a copy from after the speaker's next start on that computer.

**Closed by [the seal](../decisions/recording-seal.md).** The status speaks of saved chunks, and the report gives only a warning. The test is `TestBackupIsCompleteIfASpeakerIsKilledBeforeItReportsTheEnd`.
The status has since become `unverified`, which is true of both histories, and the test is named so.
