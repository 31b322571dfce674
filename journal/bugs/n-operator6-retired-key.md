# n-operator6: a retired key stayed valid in running processes

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A rehearsing server and a speaker's program accepted links of the retired key.

**Cause.** A rehearsal deferred the reopening until its end. The speaker's site kept the keys of its start.

**Fix.** Such a reload ends the rehearsal. The speaker's site uses the keys of the latest deployment, which it fetches every 10 s.

**Test.** `TestRetiredKeyIsRefusedAfterAReloadDuringARehearsal` and `TestRunningAgentsFollowAKeyRotation`.

**Cost.** A reload of more than the subnet map ends a rehearsal.
