# n-archive5: an added data directory made an incomplete export exit with 0

Found by a tester (a model) of the fixes to exports and deletions.

**Symptom.** `deployment.yaml` replaced a live meeting, and one region was restored from an earlier copy. The export from the servers exited with 1.
With any `--data-directory` added, it exited with 0 without 622 of 831 frames.

**Cause.** Without an end, relayed frames were checked only if every source ran another meeting. A directory never reports that.

**Fix.** `Archive.IsReplaced` considers only servers, and requires at least one.

**Test.** `TestExportReportsARestoredRegionOfAReplacedMeetingWithoutAnEnd` now also adds a directory. On real processes the export exits with 1,
with a backup and with a stopped server's directory.

**Cost.** None known.
