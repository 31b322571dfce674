# C6: the share from colleagues was out of date

**Found by** a tester (a model) of the previous round.

**Symptom.** "96% received from colleagues" after all peers had gone.

**Cause.** It was computed from the totals since the start.

**Fix.** Since 3e9d211 it covers the recently received bytes.

**Test.** `TestShareFromColleaguesIsCurrent`.

**Cost.** None.
