# n-cache1: A removed person could use the recording API for 100 ms

**Found by:** One CI run of `TestRevokedOperatorIsRefusedByEveryAPI`.

**Symptom.** The removal was answered as complete. The next three requests of the removed operator were still served.

**Cause.** Pages, sign-in and the recording API read the control state from a cache of 100 ms. The test failed only if another
reader had filled it just before the command. A second delay was smaller: a disk write could commit a command, and its outcome could
be read, one tick before the machine applied it.

**Fix.** The ingest machine publishes each state through an atomic pointer, and applies the log before it confirms an outcome.
The cache is gone, and so is the rule that extended a pause by its duration.

**Test.** `TestCompleteRemovalRefusesTheNextRequestOnEveryServer` failed in 10 of 10 runs before, and in 0 of 30 after.
