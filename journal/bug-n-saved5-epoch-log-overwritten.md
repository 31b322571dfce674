# n-saved5: an older epoch log replaced a newer one

Found by a tester (a model) of the saving fixes.

**Symptom.** A profile with a spool file became read-only. The speaker's program ran offline with its spool in the temporary directory, and restarted online.
The export withheld 14.9 s of on-air media.

**Cause.** A read-only source keeps its files, so `moveSpoolFiles` copied them at each start. The old `epochs-*` file replaced the one that listed the offline start.

**Fix.** The target's epoch log is kept if it lists the source's last start. Two logs that have diverged are not merged, since the order of their starts is
unknown and a wrong order could export backstage speech: the source's log replaces the target's.

**Test.** `TestMovingASpoolKeepsTheNewerEpochLog`.

**Cost.** One more file read for each epoch log that is moved.
