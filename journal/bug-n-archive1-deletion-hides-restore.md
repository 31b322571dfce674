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

**Limit.** Notes do not say whether they precede a deletion. So for a reused name, a region whose media was never relayed and whose lost starts ended early
is not reported. Nor is the loss of all later frames of an epoch that was partly deleted while waiting, if the meeting once ran with `start_live`.
`TestExportOfAReusedNameReportsARegionThatLostItsRecordingBeforeTheEnd` shows the first case, and is expected to fail. The `start_live` case has no test.
