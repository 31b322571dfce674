# n-older6: the report's outage warning contradicted its shares

**Found by** a tester (a model) of earlier fixes.

**Symptom.** After all servers were down for 15 s, `audio_on_time` was a true 70.5%, beside a warning that the shares leave the outage
out.

**Cause.** The warning did not follow the rule that counts a region's outage as owed.

**Fix.** The warning and docs/guides/producing.md say that the time counts as missed for agents that reconnected.

**Test.** `TestOutageOfAllServersIsAGapAndAWarning`.

**Cost.** None.
