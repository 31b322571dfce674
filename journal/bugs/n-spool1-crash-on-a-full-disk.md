# n-spool1, LOSS-6 and J-3: a later start closed an epoch whose end it did not know

**Found by** a tester (a model) of the operator's tools. The unreadable file was found by reading the code.

**Symptom.** An agent was offline and on air with a full disk, and was killed. After its next start the export exited with 0 without 576 audio frames.
The same followed if the last file of a spool could not be read.

**Cause.** The agent wrote its loss marker only at an orderly exit, and the next start removed it. A start reported the end of the readable files as the end of the epoch.

**Fix.** The agent keeps the marker for as long as on-air media is only in memory because of a failed write, as the page does. A marker that a start finds stays for that meeting.
A start that cannot read a file closes nothing, so the export exits with 3 until a later start has read it. Off-air media sets no marker, in the agent or the page: no playable file would have it.

**Cost.** After a crash on a full disk the export exits with 3 until the speaker is removed, also if the speaker was connected and lost only 150 ms.

**No fix exists for the media.** What was only in the memory of a killed process, or on a destroyed disk, has no other copy. A disk that is read-only or has no free inode also takes no marker,
and then equals that of a program which crashed at its last write. So does a spool whose last file was deleted or truncated.

**Test.** `TestSpeakerWarnsAtEachStartAfterACrashOnAFullDisk`, `TestRestartDoesNotCloseAnEpochWhoseLastSpoolFileIsUnreadable`, `TestOnlyOnAirMediaThatTheDiskRefusesCanBeLost`.
