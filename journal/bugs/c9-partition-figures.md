# C9: the figures hid a partition

**Found by** a tester (a model) of the previous round.

**Symptom.** The report gave 88% audio to a region that heard 33%.

**Cause.** What never arrived was never due.

**Fix.** Since 3e9d211 the cell counts what was owed. The tester's steps give 31.5% for a region that heard 34%. See
[console-figures.md](../decisions/console-figures.md).

**Test.** `TestConsoleAgreesWithTheCheckerUnderFaults`.

**Cost.** Behind a partition the figure errs toward a miss.
