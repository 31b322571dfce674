# C2: people who waited without the agent were not counted

**Found by** a tester (a model) of the previous round.

**Symptom.** They were missing from the audience and from Find, and a rehearsal locked them out.

**Cause.** Only members of a cell counted.

**Fix.** Since 3e9d211 open pages count too.

**Test.** `TestPersonWithoutTheAgentCountsOnceAndWhileWaiting`.

**Cost.** None.
