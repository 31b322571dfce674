# T5: A recovery of 15 s meant at least 15 s

**Found by:** A tester (a model), by reading.

**Symptom.** `recovery_s` cannot exceed 15. docs/testing/bench.md gave a gap of 540 ms for a run in which one attendee lost 5.1 s.

**Cause.** The report did not tell a recovery from the end of its horizon, and the table had only the longest single gap.

**Fix.** An event has `unrecovered` if its last second is bad, and the HTML report says "at least". docs/testing/bench.md gives both figures.

**Test.** `TestRecoveryThatOutlastsItsHorizonIsMarked`.

**Cost.** One more key in `report.json`.
