# n-history4: the console showed a cut-off server as starting

**Found by** a tester (a model) of meeting life cycles under faults.

**Symptom.** While `/readyz` said `cut off`, the console said "Server eu-1 is starting", and omitted the health of its recording.

**Cause.** The status that servers exchange had the readiness without its cause.

**Fix.** It has the cause. The server's `state` is `starting`, `cut off`, `congested` or `reconnected`, with the detail in `error` and the recording's health.
The disk of such a server still does not count as confirmed.

**Test.** `TestLiveStateNamesWhyAServerIsNotReady`.

**Cost.** `state` has three more values.
