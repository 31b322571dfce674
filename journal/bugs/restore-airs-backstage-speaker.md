# n-restore8: A restore put a backstage speaker back on air

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A backup was taken while Ann was on stage. She was moved backstage, or the meeting ended, and the only region was restored. 604 frames of her backstage speech were played.

**Cause.** The restored control logs counted as proof of every command, like the disks of a restart.

**Fix.** `recording restore` marks the log of a live meeting, and heartbeats carry the mark. A server whose catch-up rests on such a log, and on no server that kept running,
moves all speakers backstage, as a forced start does. Adding those entries in the restore itself was rejected: no clock note could date them, so the export would withhold the earlier media.

A meeting with `start_live` also loses that setting, since its backup does not name the speakers who joined later. A `go_live` entry keeps it live: as a waiting meeting, `recording clear`
would have taken its media for a sound check.

**Cost.** A producer must bring the speakers back. The simulator's restore does not set the mark.

**Test.** `TestRestoreOfALiveMeetingAirsNobodyUnlessAServerKeptItsLog`, `TestRestoreOfAMeetingThatStartsLiveAirsNobody`.

**Open: a lost end.** With all disks lost, a meeting that ended after the backup and one that was still running leave the same files, so no rule is right for both. Two were considered.
Ending every restored meeting is final, would end one that must go on, and would have to end every planned meeting too. A speaker who saw the end could report it, but then any speaker's link could end a meeting.
So the meeting is live with nobody on air, and the restore says to repeat the end. `TestRestoreKeepsAnEndThatFollowedTheBackup` is marked.
