# n-spool3: a second crash left the first epoch open for good

**Found by** a tester (a model) of the operator's tools.

**Symptom.** An agent crashed on air, and again 100 to 400 ms after its restart had connected. The whole export stayed at 3, for 8 of 12 speakers.

**Cause.** The second start removed the first one's files once they were saved, and reported their end up to 1 s later.

**Fix.** That report is sent at once, and the files stay until two servers have stored it. Closing every earlier epoch of the epoch log was rejected: an intermediate start can have removed a damaged file.

**Cost.** A long backlog leaves the speaker's disk only when all of it was read. If the first spool was empty and the second start never connected, the status is still 3.

**Test.** `TestSecondCrashSoonAfterARestartLeavesNoOpenEpoch`.
