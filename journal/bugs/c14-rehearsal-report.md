# C14: a rehearsal's result hid failures

**Found by** a tester (a model) of the operator's tools and one of access control.

**Symptom.** 100% and exit 0 without audio; no word of a missing region or full disks; the previous report after a rehearsal that
nobody joined.

**Cause.** The figures counted what arrived. The command did not print disk faults, and the list of reports left out a period
without samples.

**Fix.** Since 3e9d211 the figures count what was owed, and a missing region is named. The command now warns of disk faults, and
every rehearsal is listed.

**Test.** `TestRehearsalThatNobodyJoinedIsListed`, `TestBothFilesNameAMissingRegion` and
`TestConsoleAgreesWithTheCheckerUnderFaults`.

**Cost.** None.
