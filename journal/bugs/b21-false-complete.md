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
those of the bug's case. A speaker whom a command put on air, who has no later frame and was disconnected when that period ended, also makes directories exit with 1,
even if that speaker never came. Removing the speaker ends that. `TestBackupFromBeforeTheResendOfAnOfflineStartIsNotComplete` shows it.

**Why no exact check exists.** Let a speaker publish and report the end of their media while on stage, or never connect to a meeting that starts live.
In one history that is all. In the other they publish offline, on any computer, and resend after the copy. No packet differs before the copy, so the copies
are equal. Any meeting has such a second history, so the only answer that is never too confident is exit code 1 for every backup, which would
also hide the detectable cases. A recording without reports is the same: a speaker who left and one who was cut off leave equal files.
Exit code 0 therefore means that the files have every chunk that was saved when the copy was made, and the command says so.

**Closed by [the seal](../decisions/recording-seal.md),** which replaced these checks. A backup of a running meeting is unverified. The second history remains a limit: a backup is
complete as of its seal, and any later source, region or connected speaker reveals a resend that it lacks. A speaker who vanished on air is now a warning.
The tests are `TestLateResendExtendsTheSeal` and `TestSpeakerRevealsAResendThatARestoreUndid`.
That warning has since become exit status 3; see the seal's entry.
