# A3: commands on full disks were acknowledged and lost

**Found by** a tester (a model) of the previous round.

**Symptom.** With all disks full, each command returned 200, and was gone after a restart.

**Cause.** The answer did not wait for the write.

**Fix.** Since 3e9d211 such a command is pending (202), and one that goes on air is refused.

**Test.** `TestCommandIsPendingWhileDisksAreFull`, on real processes, and `TestFullDisksDelayOnAirCommandsAndNotOffAirOnes`.

**Cost.** Scripts must handle 202.
