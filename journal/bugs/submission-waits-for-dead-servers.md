# A vote waited 10 s for each server that was off the network

**Found by:** a tester (a model).

**Symptom.** While a region was lost, each page's first vote took 31 s, and missed a poll that closed after 20 s.

**Cause.** The page tried one server after another, each until its request timed out.

**Fix.** After 1 s without a response, the page pings its servers 0.5 s apart, and repeats the request on the first that answers. A slow server that answers the ping keeps the request.

**Test.** `TestVoteLeavesAPausedServerBeforeItsRequestTimesOut`.

**Cost.** One ping for each submission that takes over 1 s.
