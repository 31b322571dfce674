# n-admin6: replacing keys in descending order silenced a live meeting

**Found by** a tester (a model) of the operator's tools.

**Symptom.** In one region of three servers, `replace-key` and a reload for the third, second and first server, 20 s apart, left no link between
siblings for about 100 s. Attendees lost 30 to 34 s of audio.

**Causes.**

1. A reopened server held the region's lock for up to 30 s while it was not ready. One with a new key is not ready until a sibling reopens, which needs that lock.
2. Each server took the changed key with the lowest index as its next step, so a second reload replaced the step on the servers that still waited.
3. The wait between steps applied only within one reload, so a server that had finished a step began the next before its siblings.

**Fix.** A server with a new key holds the lock for 4 s. Steps follow the order of the reloads, and every change of keys starts the wait for the next step.

**Tests.** `TestRekeyedServerDoesNotDelayTheReopeningOfItsSibling`, `TestLaterReloadDoesNotReplaceThePendingKeyStep` and `TestKeyReplacementWaitsForThePreviousOne`.
On real processes, the same steps 20 s and 3 s apart lost no audio.

**Cost.** A replacement begins 12 s after the previous one has ended, or up to 72 s if a running server has missed that reload.

**Open.** Two running servers have no link for about 6 s per key, instead of 30 s, since a server knows one key per sibling (n-routes7).
A server that misses a reload and gets the next orders those keys by index, which can differ from its siblings' order for one step.
The test of n-routes7 covers neither, since it restarts a server. `TestKeyReplacementKeepsTheLinkOfTwoServers` (5.1 s with different keys) and
`TestServerThatMissedAReloadKeepsTheKeyOrder` are marked.

The first needs key changes without a reopening, since reopening both servers at once would interrupt the audio. The second needs the order in `deployment.yaml`, which is the same
file for either order of two replacements. Neither was attempted.

**Closed:** [new keys now wait for the meeting's end](../decisions/key-replacement.md), and the steps and their tests are gone.
