# B19: a drain judged the rehearsal's recording

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After disks were replaced in turn, with a rehearsal after each, 31,000 of 165,000 saved chunks were left.

**Cause.** A rehearsal closes the meeting's store, which pauses its refill. `drain` and `recording_stale` read the rehearsal's
empty store.

**Fix.** A drain waits for the end of a rehearsal. A rehearsal is refused while a server lacks chunks that a sibling holds. The
metrics keep the meeting's values. Keeping the meeting's store open would need two ingest machines on one port, and was not built.

**Test.** `TestDrainAndMetricsJudgeTheMeetingsRecordingDuringARehearsal` and `TestRehearsalIsRefusedWhileAServerLacksChunks`. The
tester's steps now export all chunks.

**Cost.** No unforced drain during a rehearsal, and no rehearsal during a refill.
