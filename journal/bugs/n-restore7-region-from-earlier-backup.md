# n-restore7: a region restored from a backup of the running meeting exported as complete

Found by a tester (a model) of saving and restoring.

**Symptom.** One of two regions was restored from copies made 15 s before the end. The export from the running servers lacked those 15 s, and exited with 0.

**Cause.** The restored servers reconcile with each other. The export compared the other region's history only with the epochs that it had, not with their extent.

**Fix.** For an ended meeting it reports over 1 s on air between a relayed frame that it lacks and the last one that it has. For media behind a partition,
it reports two servers of a region that were seen after the end while their notes stop before it, if a speaker's last report is on air.

**Test.** `TestExportReportsMediaThatARestoredRegionLacks` and `TestExportReportsARestoredRegionWhoseLaterMediaWasNotRelayed`.
On real processes the export exits with 1 and names 15.2 s. With copies from after the end it exits with 0.

**Cost.** An export also exits with 1 if relayed media was never saved, as after full disks, until its speaker has resent it.

**Limit.** Media that was never relayed stays undetected if the partition outlasted the restore, or if no speaker was on air at the copy.
The first leaves the files of a region whose disks were full from the copy on, and that restarted at the time of the restore.
The second leaves those of a region whose disks were full while nobody spoke. Neither region saved anything more, and both of those exports are whole, so no exact check exists.

**Closed by [the seal](../decisions/recording-seal.md).** `recording restore` records the fact that no file had, and such a region does not seal.
The test is `TestExportReportsARegionThatWasRestoredDuringAPartition`. The limit remains for a restore with `cp`.
