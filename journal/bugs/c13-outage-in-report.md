# C13: a report hid an outage of all servers

**Found by** a tester (a model) at the start of this round.

**Symptom.** After 40 s without any server, the plots showed an audience throughout, and there was no warning.

**Cause.** Nothing records while no server runs, and the plots joined the neighboring points.

**Fix.** Each run stores when it sampled the live meeting. The report warns of 5 s or more that no server of a region covers, if
people were present before. An interval without events gets an empty point at each end.

**Test.** `TestOutageOfAllServersIsAGapAndAWarning`.

**Cost.** None. n-older6 describes how the on-time shares count that time.
