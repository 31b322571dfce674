# O14: a paused replay played its buffer for 30 s after a withdrawal

**Found by** a tester (a model) of text and the replay.

**Cause.** During a live meeting the servers tell a replay's page to ask again in 30 s. The page kept playing what it had buffered.

**Fix.** The page discards its source when it learns of the pause, and continues at its position afterwards. Asking more often was rejected, since those requests compete with the live meeting.
The cost is that a viewer no longer sees the rest of the buffer.

**Test.** `TestPausedReplayDiscardsItsBufferAndContinuesAtItsPosition`.
