# n-archive1: after a deletion, a restored region exported as complete

Found by a tester (a model) of the fixes to stores and exports.

**Symptom.** A sound check was deleted, and one of two regions was later restored from a copy made before the end. The export lacked 814 of 1,627 frames
and exited with 0. So did that of a reused meeting name, with 944 of 2,325 missing, and that of a meeting which `deployment.yaml` replaced without an end.

**Cause.** Deleted chunks satisfied the check for a missing epoch, and the check for relayed frames needed an earlier frame.
Any deleted history turned off the checks for relayed frames, restored regions, lost regions and absent speakers.

**Fix.** Relayed on-air frames that follow a deletion count without an earlier frame. For a reused name all four checks run. They ignore only what can
belong to the deleted meeting: commands whose issuer has no notes, and lost server starts that did not last until the end.
A listing now says whether its server runs another meeting. If all do, relayed frames are checked without an end.

**Test.** `TestExportReportsARestoredRegionAfterADeletion`, `TestExportReportsARestoredRegionOfAReplacedMeetingWithoutAnEnd` and `TestBackupOfAReusedNameReportsAbsentSpeakersAndLostRegions`.

**Cost.** The reported duration is an upper bound, and can include deleted time.

**Later.** Two cases still exited with 0.

- Under a reused name, a lost start that ended early was ignored, since its notes could have been deleted. It now counts if the start that noted it follows the deletion:
  that start is later than all deleted ones, and its region has every deletion. The test is `TestExportOfAReusedNameReportsARegionThatLostItsRecordingBeforeTheEnd`.
  `TestExportOfAReusedNameIsCompleteIfALeftOutRegionStartedLast` shows why the region matters.
- If a region once ran with `start_live`, the deleted part of an epoch could have been on air, so the loss of the rest was ignored. Such a deletion still precedes `go_live`,
  so relayed frames count from that command. The test is `TestExportReportsARestoredRegionAfterADeletionThatFollowsStartLive`.

On real processes both exit with 0 before the restore and with 1 after it. A whole export can now exit with 1 if a server that was left out of the deletion
had started last, and had reached another region but no sibling. Its start counts as part of the later meeting, as in n-archive4.

**Why the rest stays.** Let only a region that missed the deletion note the lost starts. A note names a start by a random incarnation, and a tombstone by an unrelated
epoch. In one history those starts ran the sound check, and their notes were deleted. In the other they ran the later meeting, saved media behind a partition, and lost
their disks. Only calendar clocks, which can be wrong, could link the two kinds of name, and only the first export is whole. Counting such notes was tried, and fails the test of the left-out region above.

**Closed by [the seal](../decisions/recording-seal.md),** which replaced all these checks and lists chunks, so a deletion only subtracts from it. The tests of reused names went with name reuse.
