# n-record4: running agents refused links of a new key

**Found by** a tester (a model) of the clients' record.

**Symptom.** After `rotate-key` the servers accepted a new link, and the agents answered 401.

**Cause.** A joined attendee's agent never fetched the deployment, and a speaker's ignored the keys in it.

**Fix.** The first fetches it for a token that its copy does not accept, and the second follows the keys.

**Test.** `TestRunningAgentsFollowAKeyRotation`.

**Cost.** An invalid link causes up to five requests every 5 s.
