# S2: a restore hid the loss of a meeting that was only planned

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A backup preceded a planned meeting. It was held, the disks were lost and restored, and it went on. The export exited with 0 and had none of the first speaker's 477 frames.

**Cause.** A restore marked only the meetings of which the backup had a file.

**Fix.** It also marks each meeting of the installation's log that had not ended, and names it. The scheduled time was rejected as evidence that a meeting has not been held: an operator can start it early.

**Cost.** After a restore, a meeting that was planned exports with 3 even if nothing was lost, unless it is created again under a new name.

**Test.** `TestRestoreMarksAMeetingThatWasOnlyPlanned`.
