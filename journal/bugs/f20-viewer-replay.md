# F20: a direct viewer that changes its server gets frames twice

**Found by** a tester (a model) who checked a record of requests against the promises.

**How it showed.** A viewer that reconnected at once after a drain got the frames since the last key frame again.

**Cause.** A new viewer's playout began with the stored chunks, which are up to 400 ms past their release.

**Fix.** It passes over everything that was due before its admission.

**Test.** `TestViewerThatMovesToAnotherServerGetsNoFrameTwice` counted 17 duplicates. The case has none, but it also had none in one
run before the fix.

**Cost.** A viewer that joins within 400 ms after a key frame waits for the next.
