# n-pages3: a rehearsal refused a reconnecting page for good

**Found by** a tester (a model) of the pages.

**Symptom.** A waiting page that was offline when a rehearsal started called its link invalid from then on.

**Cause.** That of E14, in the page's core.

**Fix.** That of E14. The cells ignore the meeting's tokens.

**Test.** `TestAgentWaitsForTheEndOfARehearsal`, which runs the same core in an agent.

**Cost.** None.
