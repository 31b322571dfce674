# A21: acknowledged removals were lost with their server

**Found by** a tester (a model) of access and commands.

**Symptom.** 46 of 48 removals that a cut-off server had acknowledged were gone after it was killed.

**Cause.** 200 meant that one server had the command in memory.

**Fix.** Since 3e9d211, 200 needs two disks of every region. A cut-off server answers 202 and names what is missing.

**Test.** `TestDurableCommandsSurviveRandomFaults` and `TestOutcomeNamesTheRegionsAndServersThatLackACommand`. On real processes, none of 16 such
removals returned 200.

**Cost.** An answer takes up to 1.5 s, and stays pending while a server is down.
