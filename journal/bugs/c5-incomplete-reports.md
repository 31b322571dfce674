# C5: incomplete reports looked whole

**Found by** a tester (a model) of the previous round.

**Symptom.** An earlier report had no actions, a rehearsal's name stood over the meeting's figures, and `attendees.csv` hid a
missing region.

**Cause.** Actions came only from the current log, the page kept its last report, and the file had no column for warnings.

**Fix.** Since 3e9d211 reports store the actions, the page clears itself first, and the file has `warnings`.

**Test.** `TestEarlierMeetingKeepsItsActionsAndSurvivesEmptyDisksInTurn`, `TestReportPageShowsNoFiguresUnderAnotherReportsName`
and `TestBothFilesNameAMissingRegion`.

**Cost.** One more column.
