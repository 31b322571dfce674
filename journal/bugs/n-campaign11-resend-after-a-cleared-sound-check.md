# n-campaign11: A spool brought back part of a cleared sound check

**Found by** campaign seed 5103195, which fails on 1203d532 too.

**Symptom.** `wrong_deletion`: the recording holds chunks that were saved before a complete deletion of the sound check.

**Cause.** A region is restored from an earlier backup, and all disks are full before that, so no server knows of the later chunks. Their speaker is down during the deletion.
The tombstone of a sound check lists the counters that the servers know (`PrepareDeletion`), and the speaker later resends those beyond them. The trial passes without the restore,
and without the full disks and the meeting's other commands. The last step is from reading the code.

**Open.** The tombstone cannot cover whole streams, since the same epoch can go on into the live meeting. It needs the time of the deletion on each speaker's clock.
Deleting the rest of each listed epoch that a later start closes without an on-air chunk was considered, and not built: a speaker who was offline across the deletion leaves the same
chunks and reports, and their later backstage media must be recorded. An exact fix needs a tombstone with a timestamp for each epoch.
The chunks are off air, and a second `recording clear` removes them. `TestClearedSoundCheckStaysDeletedAfterARestoreAndAResend` is marked.

**Further seeds.** 8000501 and 9001789 show it too, about 1 in 2,000, and the first needs no full disk. A timestamp for each epoch could be derived from its generation and the servers' wall clocks.
That was not built: a wall clock that is ahead would delete media from after the deletion, which is worse than keeping off-air chunks.

**Attempt.** The tombstone of a sound check was changed to cover its streams without end. That fixed seed 5103195, and lost 450 chunks of the later meeting in `TestMeetingIsRecordedAfterItsSoundCheckWasDeleted`, whose speaker
keeps its epoch. Limiting it to speakers without a connection leaves that loss for one who is offline across the deletion: at that moment the servers cannot tell them from one who has crashed. It was dropped.

**Traced.** Seeds 9001789 and 9100061 both have a restore from an earlier backup and a speaker who is down during the deletion. They keep chunks too long, and lose none.
