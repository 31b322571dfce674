# A2: an ended meeting was live again

**Found by** a tester (a model) of the previous round.

**Symptom.** A server that had missed a removal, a move backstage and the end was started first. The removed attendee heard the backstage speaker.

**Cause.** A starting server trusted its own file after 1.5 s.

**Fix.** Since 3e9d211 it admits nobody until other servers prove that it has every acknowledged command; see control-log.md.

**Test.** `TestStaleServerAdmitsNobodyAndAirsNothing` and `TestOldOrEmptyDiskWaitsBehindAPartition`. On real processes, 0 frames were heard after the
end.

**Cost.** A lone survivor needs `--force-start`.
