# n-campaign5: a short backlog was discarded after its spool file was deleted

- **Found by:** the fault campaign, `bench campaign --replay 1601222 --faults=0,19,28`.
- **Symptom:** `liveness_backlog`: a speaker never saved 450 chunks. Two of three servers were down, and its second spool file was deleted.
- **Cause:** a file whose chunks the only writable server has acknowledged is deferred, and `maintainFiles` unloaded every deferred file,
  also the two oldest, which otherwise stay in memory. When a second server returned, the read failed and the spool discarded the chunks.
- **Fix:** the two oldest files are not unloaded, deferred or not.
- **Tests:** `TestShortBacklogSurvivesDeletedSpoolFilesWhileOneServerIsUp` and `TestBacklogIsSavedAfterDeletionOfDeferredSpoolFile`. Both fail without the fix.
- **Cost:** up to 2 MiB more memory per speaker while only one server takes chunks. No format or protocol change.
- **Limit, as documented:** with bounded memory, the speaker has later files of a long backlog only on disk, and damage to one discards its chunks.
  The speaker logs an error and reports no `SavedUpTo`. Chunks that one server holds are still replicated to the others
  (`TestLongBacklogWithDeletedSpoolFilesIsReplicatedAndReportedAsUnsaved`), so the status errs on the safe side.
  Polling for discarded ranges could confirm those chunks, but would add none to the recording, and was not implemented.
  The campaign's check is unchanged, so a trial that damages such a file would report `liveness_backlog`.
