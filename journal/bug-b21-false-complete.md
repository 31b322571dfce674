# B21: an export from old backups or changed regions was complete

Found by a tester (a model) of the operator's tools, and one of storage.

**Symptom.** Three backups taken during a meeting, or an export after a region was removed or added, lacked saved media and exited with 0.

**Cause.** The regions came from the first source alone, and any three directories counted as the servers' disks.

**Fix.** The regions are those of all sources, and a region that wrote to the control log must be among them. A directory counts only if its log has
the meeting's end and no stream has a gap. A region that was added after a meeting, and has nothing of it, is not required.

**Test.** `TestExportExitsWithZeroOnlyIfItsSourcesCoverTheWholeMeeting`, `TestOldDirectoryDoesNotHideAnAddedRegion`,
`TestRegionThatWasAddedAfterAMeetingIsNotPartOfIt`.

**Cost.** Directories of a meeting that was never ended now exit with 1. A log of version 1 names no regions; n-saving3 covers that by the history.

**Later.** A copy from after the end still passed although an offline speaker resent its last part afterwards. A speaker's polls now say whether it is
on air and where its on-air chunks end, and servers record each change. A directory counts only if every speaker's last report is off air and
its chunks are present. A restarted program reports for the starts whose spool it has read. A stopping one waits up to 1 s until two disks have its report.
The tests are `TestBackupFromBeforeAResendIsNotComplete` and `TestBackupIsCompleteOnceItsSpeakerCanResendNothing`.

That costs about 40 bytes a second to each server, and directories now exit with 1 if a speaker vanished on air and never returned: their bytes are
those of the bug's case. For the same reason nothing can detect a speaker who both began to publish while offline and reconnected only after the copy.
Recordings from before this change have no reports, and are judged as before. `TestBackupFromBeforeTheResendOfAnOfflineStartIsNotComplete` shows the offline start, and is marked as expected to fail.
