# n-office11: an office of thousands has little main video after Go live

**Open. Found by** the scenario `office-4200`, in the simulator, seed 201. It takes about 12 core-minutes, so no test is marked.

[What limits the rest](../decisions/stalls-and-congestion.md#what-limits-the-rest) has the figures, the cause and the next steps.
