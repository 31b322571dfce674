# n-relay7: a relay did not store the servers that it learned during a live meeting

**Found by** a tester (a model) of the relay's stored list of servers.

**Symptom.** All three servers were replaced in one meeting. The restarted relay asked only the retired ones.

**Cause.** Only a join stored the list, and a joined relay does not join again while the meeting is live.

**Fix.** The relay also stores each deployment that its machine learns, and none that lists a server which it knows to be retired.

**What failed.** Without the second rule, a rejoin fetched the old list from the link's retired server and stored that. No Go test covers that rule.

**Test.** `TestRelayStoresAServerThatItLearnsAfterItsJoin`.
