# n-input2: replacing a server's key again during its replacement silenced a live meeting

**Found by** a tester (a model) of recent fixes.

**Symptom.** With two running servers, two replacements of one server's key, each with a reload and 3 s apart, cost 46 s of audio.
With three, the sequence third, second, third cost up to 16 s. Before the fix of n-admin6 these cost 32 s and 1.7 s.

**Cause.** The queue of steps held server IDs, and each step took its key from the newest file. The key's owner had reopened with the first key
and deferred the second, while its siblings' pending step changed to the second. They had no link until the owner's next step, which waited for their lock.

**Test.** `TestSecondReplacementOfAKeyKeepsThePendingKeyStep`.
