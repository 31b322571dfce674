# n-outage1: what the first runs of the outage seeds showed

**Found by** 278 trials of the campaign (from 6001000 and 6002000), and 28 workloads of up to 200 attendees (from 1001000). Earlier runs found [two floors](x4-home-servers-unreachable.md),
[n-fallback2](n-fallback2-pages-leave-a-working-region.md) and [n-fallback3](n-fallback3-restarted-regions-swap-group-counts.md).

**Symptom.** In seed 6001214, a speaker cannot reach its servers across the end and a backup, and restarts; that backup is then restored. The export had every saved chunk, and still asked
for that speaker's computer.

**Cause.** The restore lost the speaker's report of the end, and some off-air chunks from after the end. A later start reported the last chunks in its spool, so the export expected all before them.

**Fix.** The export and the backup expect no chunk that the control log has off air (n-outage6). `TestExportIsCompleteAfterARestoreOfABackupFromBeforeASpeakersReturn` was marked, and passes.

**Cost.** One map entry for each second of an off-air stream, during an export or a backup.

**Four trials fail where the checker assumes that participants use their own region.** That is inferred from their reduced faults. The checker is unchanged, so these seeds still fail.

| Seed | Violation | What happened |
| --- | --- | --- |
| 6001067, 6001127 | `off_air_played` for under 70 ms | A command is given in the attendees' own region while they play from the fallback region, which gets it one delay later. |
| 6001167 | `off_air_played` for seconds | A speaker hears only its fallback region, which a partition keeps from the end. That region's attendees play the speaker until the end arrives. |
| 6002048 | `saved_chunk_lost` | The fallback region is restored from a backup, and loses the 0.7 s that it saved for a guest speaker afterwards. The export names them. |

**Workloads.** 15 of 28 failed, with and without a fallback region. Thirteen only missed a quality limit, one of them also that of audio (98.5%). Two of those without main video lacked it before their faults too.
Seed 1001008 has n-fallback2, and 1001036 exceeds the cap in 25 windows.
