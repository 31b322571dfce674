# n-stores4: a large repeated request left no budget for a small one

Found by `TestParityLeavesBudgetForRepeatedRequests`, after a change to the speakers' polls had shifted its simulation.

**Symptom.** With short outages of the backbone, another region missed 29 frames. That happened on 6 of 150 seeds.

**Cause.** The early retries for a key frame took the budget down to the reserve of all repeated requests of over three chunks. The next frame's first
request was lost, and its retries were refused.

**Fix.** The reserve grows with the size of the request, up to 24 KiB. With the former 64 KiB, seeds 11 and 147 still failed: the second
retry for a key frame of 37 chunks was answered only in part, and one chunk stayed missing.

**Test.** The same, and `TestSecondRetryOfAKeyFrameIsAnsweredWhole` with those two seeds. Seeds 0 to 299 pass.

**Cost.** Large retries can leave 40 KiB less for first requests.
