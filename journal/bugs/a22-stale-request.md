# A22: a stale request overrode a later command

**Found by** a tester (a model).

**Symptom.** A request waited in a paused server's socket, and put the speaker on air after the producer had moved them backstage elsewhere.

**Cause.** An entry followed everything that its server had at the time of reading, not what its sender had seen.

**Fix.** The console sends `seen_ids`, and the server refuses a command that would revert a later one. A request without them, read within 1 s of a
pause, counts as sent before the pause. One whose client has closed the connection meanwhile is dropped, and the console closes it when it changes
servers.

**Test.** `TestStaleRequestDoesNotOverrideALaterCommand`, `TestResumedServerRunsNoOutdatedRequest` on real processes, and
`TestDelayedCommandOfTheConsoleDoesNotOverrideALaterOne` in Chromium.

**Cost.** Of two opposite commands within about 0.2 s, the second gets 409, also if it is a mute.
