# A restore put a backstage speaker back on air

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A backup was taken while Ann was on stage. She was moved backstage, or the meeting ended, and the only region was restored. 604 frames of her backstage speech were played.

**Cause.** The restored control logs counted as proof of every command, like the disks of a restart.

**Fix.** `recording restore` marks the log of a live meeting, and heartbeats carry the mark. A server whose catch-up rests on such a log, and on no server that kept running,
moves all speakers backstage, as a forced start does. Adding those entries in the restore itself was rejected: no clock note could date them, so the export would withhold the earlier media.

**Cost.** A producer must bring the speakers back. A meeting with `start_live` keeps them on stage. A lost end is not restored. The simulator's restore does not set the mark.

**Test.** `TestRestoreOfALiveMeetingAirsNobodyUnlessAServerKeptItsLog`.
