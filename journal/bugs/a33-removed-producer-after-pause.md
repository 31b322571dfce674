# A33: a removed producer ended the meeting through a resumed server

**Found by** a tester (a model) of the record under faults.

**Symptom.** The request waited in the paused server's socket, got 200, and the meeting ended everywhere.

**Cause.** The server checked the token against its log from before the pause.

**Fix.** After a pause of over 0.3 s, requests wait until the server has the logs of the servers that it reached before, by heartbeats that were sent
after the pause. The sender is checked again at the submission. A server that knows that it is cut off refuses an end and a removal.

**Test.** `TestResumedServerRefusesAProducerWhoWasRemovedDuringThePause`, `TestCutOffServerRefusesCommandsThatCannotBeUndone`, and
`TestResumedServerRunsNoOutdatedRequest` on real processes.

**Cost.** One round trip after a pause, and 503 for up to 3 s if no other server answers. A partitioned region still obeys a producer whose removal is
pending.
