# n-isolated1: a healthy server briefly reports itself as isolated

**Found by** other seeds of `TestServerStaysReadyIfTheUplinksOfBothSiblingsAreCongested`.

**Symptom.** While the uplinks of both its siblings are congested, a server is `Isolated` for about 10 ms. Of the seeds 0 to 59, four show it with a queue of 700 ms, and one with 300 ms.
With 300 ms, seeds 0 and 3 also make a congested sibling unready, as cut off. That has no marked test.

**Cause.** A server suspects an isolation after 130 ms without any message. Two full queues now and then drop everything for that long.

**Fix.** It does not if no heartbeat has arrived without a queue for 1.5 s.

**Test.** `TestServerIsNotIsolatedByTheCongestedUplinksOfItsSiblings`.

**Cost.** A server that is cut off while all its links are congested learns that from their timeouts. The unready sibling was not examined.
