# n-fallback7: a page that played by WHEP repeatedly ended its working session in the fallback region

**Found by** a tester (a model) of [n-fallback4](n-fallback4-direct-viewer-stays-in-the-fallback-region.md). It was a regression of that fix.

**Symptom.** A page that reached its own servers only by HTTP was connected for 35% to 62% of the time.

**Cause.** It ended its session after an answer of `/api/availability`, which shows neither a media path, nor room for a viewer, nor media.

**Fix.** In a live meeting it first opens a trial session (`media_probe.js`). It moves if that receives media, or if it connects while the page has none.

**Test.** `TestDirectViewerKeepsItsSessionWhileItsOwnServersAnswerOnlyByHTTP`. The conditions on media have no test of their own.

**Cost.** One more handshake and up to 3 s of a second session for each trial, at intervals that double up to between 40 and 80 s.
