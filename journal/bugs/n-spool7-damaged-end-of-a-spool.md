# n-spool7: a damaged end of the spool turned the status 3 into 0

**Found by** a tester (a model) of the fixes to spools, on real processes.

**Symptom.** A speaker reported the end of its turn while 1.4 s of video were unsent. The end of its spool file was then zeroed or cut off. After its next start the export exited with 0 without those pictures.

**Cause.** A crash can lose chunks that a report has named, so the export expected only what the next start found, by any length.

**Fix.** A speaker reports the end of a period on air only once its on-air chunks are saved or on its disk. The export then expects all of them, whatever a later start finds.

**Cost.** That report comes up to one write later, about 100 ms. A recording of an earlier release exits with 3 if a speaker crashed within 150 ms after such a report, and lost unsaved chunks.

**Open: an offline turn whose files are emptied.** No server knows of that turn, and a start that crashed before its first write also leaves an empty or torn file. A bound on the damaged bytes was rejected: it misses a
truncation, and one torn key frame can be larger than seconds of audio. An exact rule needs the epoch log to record which epochs have written chunks, which was not built.

**Test.** `TestTruncatedSpoolDoesNotShortenAReportedTurn`. `TestEmptiedSpoolOfAnOfflineTurnKeepsTheExportUnverified` is marked.
