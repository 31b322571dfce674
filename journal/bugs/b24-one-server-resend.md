# B24: a region's only server never got what it had missed

Found by a tester (a model) of storage.

**Symptom.** Media from an outage of 8 s was missing, and the export exited with 0.

**Cause.** Polls covered the two oldest spool files. With one server those never become saved, so the backlog never advanced.

**Fix.** Chunks that the only writable server holds are deferred. They return to the backlog when a second server takes chunks, or last when the one
server has been unreachable.

**Test.** `TestOnlyServerGetsWhatItMissedDuringAnOutage`. The original case lacks no frame.

**Cost.** With one server, each outage makes the speaker read and poll its whole spool once.
