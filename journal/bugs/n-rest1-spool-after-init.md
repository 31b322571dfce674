# n-rest1: replacing all keys with `init` orphans unsent spools

**Found by** a tester (a model), as a lead.

**Symptom.** Both servers of a region were killed, and the speaker 6 s later. All restarted with their data directories, and with the files and link of a new `init`.
The export had 4,670 chunks and exited with 0. With the old keys it had 6,061. The missing chunks stay on the speaker's disk.

**Cause.** `getSpoolDirectory` names the spool by the first four bytes of the authority key, so the speaker opens a new one. No server knows of the unsent chunks.

**The difficulty.** By its link and the published deployment, a speaker cannot tell new keys from another installation with the same meeting name and speaker ID, which are
`all-hands` and 1 by default. Adopting the old spool would then send one installation's media to another. The servers' identity lists their earlier deployments, but by a digest
of the whole key, which the name of an existing spool does not give.

**Fix.** A spool stores that digest. A start moves the same person's spool of the same meeting if a server lists its deployment.

**Limit.** A spool of an earlier release has no digest, and the speaker only warns of it. One of another speaker ID cannot be resent.

**Test.** `TestSpoolIsResentAfterAllKeysAreReplaced`, in which another installation first leaves the spool alone.
