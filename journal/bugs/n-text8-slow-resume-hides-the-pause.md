# n-text8: a request that waited in a paused server was taken as new if a sibling had failed

**Found by** a developer (a model), while looking for the cause of n-caption2 elsewhere.

**Symptom.** On real servers, a producer's "accept questions" waited 1.2 s in a paused server, a later "stop" was saved elsewhere, and a third server failed. The first request got 200, with the later time.
Votes and decisions about questions are dated by the same code.

**Cause.** Such requests are refused for 1 s after a pause. Each first waits for the commands that its server missed, which takes 1.5 s or more if a sibling does not answer, and was checked only then.

**Fix.** The request is also checked before that wait.

**Cost.** The refusal lasts for as long as that wait, up to 3 s.

**Test.** `TestDecisionThatWaitedInAPausedServerIsRefusedAlsoIfASiblingHasFailed`.
