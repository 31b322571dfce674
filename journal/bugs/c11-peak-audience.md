# C11: the peak exceeded the number of people

**Found by** a tester (a model) of the previous round.

**Symptom.** A peak of 28 for 25 people after a failover, and of 8 for 4 after a clock step.

**Cause.** The report added the servers' audiences by calendar second.

**Fix.** Since 3e9d211 it counts people, on the monotonic clock.

**Test.** `TestPeopleCountOnceDuringAFailover` and `TestStepOfTheCalendarClockChangesNoFigure`.

**Cost.** None.
