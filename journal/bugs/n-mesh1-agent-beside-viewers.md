# n-mesh1: Direct viewers silenced an agent

**Found by:** The reproduction case of C17, on real processes.

**Symptom.** 3 s after 60 direct viewers joined its server, the only agent lost audio and video for good.

**Cause.** The viewers were in another cell. A server divides its plan by weight, which left the agent's cell 1 part in 601, or 3 kB/s.

**Fix.** A cell with members weighs at least a quarter of the server's viewers, up to the weight of one copy. The agent now plays main video
in that case.

**Test.** `TestCellOfOneAgentCanPlanOneCopy`.

**Cost.** Viewers beside such a cell can plan up to a fifth less.
