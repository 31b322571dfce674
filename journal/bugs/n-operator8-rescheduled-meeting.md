# n-operator8: a meeting that was scheduled after a sound check did not open

**Found by** a tester (a model) of the operator's tools.

**Symptom.** With a start less than 30 minutes after it was set aside, it stayed planned, and nothing was logged.

**Cause.** Any switch after the opening time counted as an operator's decision against the opening, also one that preceded the scheduling.

**Fix.** A change of the start time cancels that effect of earlier switches.

**Test.** `TestFindDueMeeting` and `TestOnlyANewStartTimeReschedulesAMeetingThatWasSetAside`.

**Cost.** None.
