# n-spool6: a crash on a disk that takes no file left no loss marker

**Found by** a review (by a model) of the documented limits.

**Symptom.** The agent's disk was read-only or had no free inode, and the agent was killed. Its next start gave no warning and closed the epoch, so the export could exit with 0.

**Cause.** Every path of the marker was on that disk.

**Fix.** The marker also goes to the private directory in `/var/tmp`, or else to `XDG_RUNTIME_DIR`, which is in memory.

**What remains.** If none of those takes a file, or a reboot clears the last, the next start finds the same files as after a crash at the last write.

**Cost.** Each start creates `meshrelay-spool-UID` in the temporary directory.

**Test.** `TestSpeakerWarnsAfterACrashOnADiskThatTakesNoFile`, on real processes.

**A spool that cannot be listed.** That start showed a contact, which closed an offline turn in the unlisted files. It now reports an unread spool if the epoch log has an earlier start, and leaves a [mark file](n-spool7-damaged-end-of-a-spool.md)
with which the next start withdraws that report. Without the condition, a browser that has no storage at all would keep every export at 3. If that disk takes no file either, only the speaker's removal ends the 3.
`TestUnlistedSpoolKeepsTheExportUnverifiedUntilItIsListed`.

**Why the rest has no exact rule.** Take a speaker who loses the network and every writable path at time T. In one history it crashes at T, and in the other 5 s later. No packet and no byte differs, and the first export is whole.
A marker from the start that a clean exit removes is in both, and would give 3 after every crash. `TestCrashAfterAnOfflineTurnOnADiskThatTakesNoFileKeepsTheExportUnverified` is marked.

**Fixed** by [Closing records](../decisions/closing-records.md): every crash on air gives 3.
