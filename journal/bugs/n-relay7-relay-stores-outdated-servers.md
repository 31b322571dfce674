# n-relay7: a relay did not store the servers that it learned during a live meeting

**Found by** a tester (a model) of the relay's stored list of servers.

**Symptom.** All three servers were replaced in one meeting. The restarted relay asked only the retired ones.

**Cause.** Only a join stored the list, and a joined relay does not join again while the meeting is live.

**Fix.** A joined relay stores the servers of its last fetched deployment whenever they change.

**Test.** `TestRelayStoresAServerThatItLearnsAfterItsJoin`.
