# n-operator1: an earlier meeting's only control log was never copied

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a region grew from one server to three and the first was retired, the export had 0 of about 270 frames.

**Cause.** A server without the log copied it only from two holders, so as not to hide two lost disks from the export. `drain` ignored these logs.

**Fix.** It copies from any holder once all siblings have answered, and completes a log that it has from whichever answer. `drain` waits until the
siblings have done so.

**Test.** `TestEarlierControlLogIsCopiedFromItsOnlyHolder` and `TestDrainWaitsForASiblingThatLacksAnEarlierControlLog`.

**Cost.** After two disks of a region are lost, the export trusts the third's log, as it does for the current meeting.
