# n-stores4: a large repeated request left no budget for a small one

Found by `TestParityLeavesBudgetForRepeatedRequests`, after a change to the speakers' polls had shifted its simulation.

**Symptom.** With short outages of the backbone, another region missed 29 frames. That happened on 6 of 150 seeds.

**Cause.** The early retries for a key frame took the budget down to the reserve of all repeated requests of over three chunks. The next frame's first
request was lost, and its retries were refused.

**Fix.** The reserve grows with the size of the request, up to the former value.

**Test.** The same, unchanged.

**Cost.** None measured. Seeds 11 and 147 still miss frames; seed 11 did so before the change to the polls too.
