# J-7: a restarted speaker forgot a pending mute

**Found by** a review (by a model) of the journal.

**Symptom.** A cut-off server took a move backstage, told the speaker, and was killed. The speaker's program restarted, and a viewer heard 333 audio frames of it in 8 s.
Without the restart it heard none.

**Cause.** The restrictions of [O5](o5-longer-log-lifts-a-mute.md) were only in memory.

**Fix.** A mute or move backstage that some server lacks is kept in `restrictions-HASH` beside the spool, and the next start holds it as the previous one did.
On real processes the viewer now hears nothing until a producer moves the speaker on stage.

**Cost.** One small write and one removal for such a command. If it was lifted while the program was stopped, the speaker can be off air for one more round trip.

**Limits.** A pending end is not stored: if its only copy were lost, no command could put the speaker on air again. Live media does not wait for the read, so a stalled disk delays
the restriction. The file is not moved with a spool that changes its directory.

**Tests.** `TestRestartedSpeakerKeepsARestrictionThatTheRunningServersLack` failed in all 6 subtests before. `TestStoredRestrictionEndsIfItWasLiftedOrLost` guards the other direction.
