# n-spool6: a crash on a disk that takes no file left no loss marker

**Found by** a review (by a model) of the documented limits.

**Symptom.** The agent's disk was read-only or had no free inode, and the agent was killed. Its next start gave no warning and closed the epoch, so the export could exit with 0.

**Cause.** Every path of the marker was on that disk.

**Fix.** The marker also goes to the private directory in `/var/tmp`, or else to `XDG_RUNTIME_DIR`, which is in memory.

**What remains.** If none of those takes a file, or a reboot clears the last, the next start finds the same files as after a crash at the last write.

**Cost.** Each start creates `meshrelay-spool-UID` in the temporary directory.

**Test.** `TestSpeakerWarnsAfterACrashOnADiskThatTakesNoFile`, on real processes.
