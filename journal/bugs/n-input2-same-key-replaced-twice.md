# n-input2: replacing a server's key again during its replacement silenced a live meeting

**Found by** a tester (a model) of recent fixes.

**Symptom.** With two running servers, two replacements of one server's key, each with a reload and 3 s apart, cost 46 s of audio.
With three, the sequence third, second, third cost up to 16 s. Before the fix of n-admin6 these cost 32 s and 1.7 s.

**Cause.** The queue of steps held server IDs, and each step took its key from the newest file. The key's owner had reopened with the first key
and deferred the second, while its siblings' pending step changed to the second. They had no link until the owner's next step, which waited for their lock.

**Test.** `TestSecondReplacementOfAKeyKeepsThePendingKeyStep`.
On real processes, both sequences now have no audio gap. Three replacements of one key with two running servers had one gap of 1.5 s,
in the documented 6 s per key without a link (n-admin6).

**Fix.** The queue holds each replacement with its keys, so every server takes the same steps, whenever it reopens.
A reload that restores the running key still cancels that server's pending steps.

**Cost.** A superseded key is in effect for one step, about 27 s. A server that missed the first reload skips that step, and has no link
to siblings that take it until their next one. That is the open part of n-admin6 about missed reloads; this case of it was not measured.
