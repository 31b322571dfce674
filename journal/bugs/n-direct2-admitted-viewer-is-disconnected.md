# n-direct2: a WHEP viewer is admitted and disconnected at once

**Open.** Found by the case of X5, which failed 2 of 4 runs, and 1 of 1 on 2b49a263. Its egress stayed under the limit.

**How it showed.** 150 viewers join a region that has only its floor, and repeat a refused offer every 0.5 s. In the run that was read, 26 sessions were disconnected, 19 of them in the first second.
The others came with the waves of admissions, 5 s apart. The case counts any disconnection after the other region's return, so a late wave fails it.

**Cause.** Not traced. The times suggest that the offer is answered before the cell has admitted the viewer.

**Fix, test.** No fix was attempted, and no test is marked.
