# n-admin4: a whole export exited with 1 after the documented restore

Found by a tester (a model) of the operator's tools.

**Symptom.** A region was backed up after the end, restarted in turn, and restored. The export had every chunk, and reported the region as lost.

**Cause.** `FindLostRegions` counted the server starts between the backup and the restore, which the other region had noted.

**Fix.** A start that ran after the end does not count if the notes of all but one server of its region span the end. It still counts if it named a speaker, or if
a speaker was unfinished or absent, since it can have saved a resend.

**Test.** `TestExportIsCompleteWithoutTheStartsAfterTheEnd`. The other tests of its file check the starts that still count. On real processes the export exits with 0.

**Cost.** A lost resend of which no report or entry tells is no longer reported after a restart, as it was not without one (B21).

**Open for version 1.** Such a recording has no speakers' reports, so nothing excludes a resend to the lost starts: the backup is the same with and without one.
On real processes, a region was backed up under df5f54c, upgraded, and restarted in turn. The export from that backup and the other region's directories had all 251 chunks, and exited with 1.
After only an upgrade of all servers at once, or only a restart under df5f54c, it exited with 0. `TestVersion1BackupExportsAfterAnUpgradeAndARestart` is marked.
