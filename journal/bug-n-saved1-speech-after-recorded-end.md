# n-saved1: speech from after a recorded end was exported as on air

**Found by** a tester (a model) of the saving fixes.

**Symptom.** A meeting was live only in a region that was down at a forced start. After it was reopened as ended, a speaker's program
captured 8 s before it reached a server. The export had those 380 audio frames, and exited with 0.

**Cause.** Only the installation's log had the end (n-faults1). The export judges unmarked frames by the meeting's log, in which it was still live.

**Fix.** A server that opens an ended meeting whose log lacks `end_meeting` issues one after its catch-up.

**Test.** `TestReopenedMeetingHasItsRecordedEndInItsOwnLog`. On real processes the export has 0 such frames and keeps the live part,
also after a restart of all servers.

**Cost.** Several servers can each add an entry. It dates the end at the reopening, so it does not cover unmarked frames
captured between the recorded end and the reopening; that case was not tested.
If the machines rebooted and the formerly live region is down at the reopening, the export cannot date the entry. A build without
boot IDs then withheld 2.5 s of the 4 s on air, with a warning that names `--include-withheld` and exit status 1. Either condition alone withheld nothing.
