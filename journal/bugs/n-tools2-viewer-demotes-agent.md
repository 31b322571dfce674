# n-tools2: a viewer on another server took the main video from a lone agent

**Found by** a tester (a model) of connectors and reports.

**Symptom.** With one agent on one server and one WHEP viewer on another, the agent played 5 frames in 10 s instead of 300, at 9% of the egress cap.

**Cause.** A region's income follows weights: 10 for a viewer and 1 for an agent, although the agent's cell also needs a whole copy.
The correction for that counted only the viewers of the same server.

**Fix.** Egress transfers carry the viewers' weight, so the correction counts those of the region. Beside any viewer, a cell with members weighs at least as much as one.
On real processes the agent now plays 300 frames in 10 s.

**Test.** `TestCellOfOneAgentCanPlanOneCopyBesideViewersOfASibling`.

**Cost.** One more field in the transfer message of protocol 3. Where viewers exhaust the floor, they leave about a fifth of it to a few agents.
