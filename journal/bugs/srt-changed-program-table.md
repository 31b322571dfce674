# A changed program table silenced an SRT speaker

**Found by** a tester (a model) of the clients.

**Symptom.** A second clip on one connection had other PIDs or another audio codec. Nothing of it was played or recorded, without a warning.

**Cause.** The streams were selected once.

**Fix.** Each table of the first program selects them again, and a changed stream gets a new transcoder. An added track is dated by its arrival if its timestamps are over 2 s behind, since they can have restarted.

**Cost.** The start of a transcoder at each change.

**Test.** `TestChangedProgramTableIsFollowed`.
