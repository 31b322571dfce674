# A15: a flipped bit undid a move backstage

**Found by** a tester (a model) of the previous round.

**Symptom.** After a restart of that server, 500 backstage frames were heard and exported.

**Cause.** The stored log had no checksums.

**Fix.** Since 3e9d211 each record has one, and a damaged file is replaced from the siblings before the server is ready.

**Test.** `TestEveryFlippedBitIsDetectedAndRepairedFromASibling`. On real processes, 0 frames were heard or exported.

**Cost.** The previous release cannot read the converted file.
