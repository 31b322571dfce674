# B4: replacing disks in turn lost earlier reports

Found by a tester (a model) of the previous round.

**Symptom.** After each server of a region had been given an empty disk, earlier meetings' reports lacked that region without a warning.

**Cause.** Earlier meetings' reports were not refilled.

**Fix.** Siblings copy every meeting's report files, and a report warns of parts that are lost.

**Test.** `TestEarlierMeetingKeepsItsActionsAndSurvivesEmptyDisksInTurn`.

**Cost.** None known.
