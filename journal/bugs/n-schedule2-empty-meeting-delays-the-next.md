# n-schedule2: an empty meeting kept a scheduled one closed past its start

**Found by** a tester (a model) of the operator's tools.

**Cause.** A meeting that was opened in the last 30 minutes counted as in use, whoever was in it, and nothing was logged.

**Fix.** That protection ends at the scheduled meeting's start, after which the servers check for participants. Every delay is logged.
The cost is that an empty sound check can be replaced sooner.

**Test.** A row of `TestFindDueMeeting`.
