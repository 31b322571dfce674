# n-office11: an office of thousands loses main video after Go live and after a pause

**Open. Found by** the scenario `office-4200`, in the simulator, seed 201. It takes about 12 core-minutes, so no test is marked.

[The trees of a large LAN](../decisions/large-lan-trees.md) has the causes, what was corrected and the next steps.
