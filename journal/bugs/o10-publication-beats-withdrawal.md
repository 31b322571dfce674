# O10: a publication undid a withdrawal that its server had not seen

**Found by** a tester (a model) of text and the replay.

**Symptom.** After a partition or a pause, a replay was published although the last complete command had withdrawn it.

**Cause.** The installation's log applied replay commands in its total order, and `Overrides` had no case for them.

**Fix.** A publication counts only if every withdrawal of that replay is among its ancestors. One that waited at a paused server while a withdrawal was given gets 409.
It costs one ancestry for each publication when the log changes.

**What remains.** A restore of every server from a backup that precedes the withdrawal publishes the replay again, as it undoes any later command (SEC-6).

**Test.** `TestWithdrawalWinsAgainstAConcurrentPublication`.
