# n-saved1: speech from after a recorded end was exported as on air

**Found by** a tester (a model) of the saving fixes.

**Symptom.** A meeting was live only in a region that was down at a forced start. After it was reopened as ended, a speaker's program
captured 8 s before it reached a server. The export had those 380 audio frames, and exited with 0.

**Cause.** Only the installation's log had the end (n-faults1). The export judges unmarked frames by the meeting's log, in which it was still live.

**Fix.** A server that opens an ended meeting whose log lacks `end_meeting` issues one after its catch-up.
That dated the end at the reopening. A program that stayed offline through both still had 326 audio frames from after the end exported by 9acb7ff.
So the export now places that entry at the `record_end` of the installation's log, through any start of the issuing server in the same boot.
The end is never earlier than 1 s after the last note of a server that relayed media without knowing of an end.
That bound removes a cost of the first fix, which withheld on-air media if the servers had rebooted and the live region was down at the reopening.

**Test.** `TestReopenedMeetingHasItsRecordedEndInItsOwnLog`, `TestExportOfAReopenedMeetingStopsAtItsRecordedEnd` and
`TestReopeningAfterRebootsWithholdsNothingThatWasRelayed`. On real processes the export has 0 such frames, and exits with 0.

**Cost.** Several servers can each add an entry. If a server reboots both before and after it records the end, only a calendar could date that (U1).
Offline speech from the outage until the reopening is then withheld. No stored format changes, so the fix covers existing recordings.
