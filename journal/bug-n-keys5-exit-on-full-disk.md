# n-keys5: on a full disk, the speaker's exit message promised a resend of lost media

**Found by** a tester (a model) of the timing fixes.

**Symptom.** A speaker on a full disk is offline for 3 s and gets SIGTERM. It logged "start the speaker again with the same link to send it", and named a spool directory that did not exist. The export lacked those 3 s.

**Cause.** The message depended on the unsaved bytes alone, whether or not they had reached the disk.

**Fix.** The spool's status has an upper bound on the unsaved bytes that are only in memory. If there are any at the exit, the speaker logs an error with `max_lost_bytes` and the disk's error instead.
The media was never confirmed as saved, and is still lost. The exit status stays 0, and the next start has no file from which to learn of the loss.

**Test.** `TestSpeakerOnAFullDiskReportsItsLossAtExit`.

**Cost.** None.
