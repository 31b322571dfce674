# n-keys5: on a full disk, the speaker's exit message promised a resend of lost media

**Found by** a tester (a model) of the timing fixes.

**Symptom.** A speaker on a full disk is offline for 3 s and gets SIGTERM. It logged "start the speaker again with the same link to send it", and named a spool directory that did not exist. The export lacked those 3 s.

**Cause.** The message depended on the unsaved bytes alone, whether or not they had reached the disk.

**Fix.** The spool's status has an upper bound on the unsaved bytes that are only in memory. If there are any at the exit, the speaker logs an error with `max_lost_bytes` and the disk's error instead.
The media was never confirmed as saved, and is still lost. The command exits with 1, also if the spool discarded chunks at its limit earlier.
It leaves an empty file outside the spool directory, which needs no free block. The next start removes that, and warns in its log and on the page.

**Test.** `TestSpeakerOnAFullDiskReportsItsLossAtExit` and `TestSpeakerWarnsOfTheLossOfItsPreviousStart`, both on real processes.

**Cost.** A disk that has not finished its last write after 3 s gives exit status 1 too.

**Limit.** On a disk without a free inode there is no such file. n-spool1 added SIGKILL, and keeps the file.
