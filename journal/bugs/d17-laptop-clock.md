# D17: a laptop's wrong clock locks its user out

**Found by** a tester (a model) of the previous round.

**How it showed.** With a clock 3 h ahead, a link that was valid for 2 h was refused.

**Cause.** The agent judged expiry by its own clock.

**Fix.** It takes the time from the servers' `Date` header. See `http-limits.md`.

**Test.** `TestAgentsJudgeExpiryByTheServersClocks`. The case passes.

**Cost.** None.
