# n-spool7: a damaged end of the spool turned the status 3 into 0

**Found by** a tester (a model) of the fixes to spools, on real processes.

**Symptom.** A speaker reported the end of its turn while 1.4 s of video were unsent. The end of its spool file was then zeroed or cut off. After its next start the export exited with 0 without those pictures.

**Cause.** A crash can lose chunks that a report has named, so the export expected only what the next start found, by any length.

**Fix.** A speaker reports the end of a period on air only once its on-air chunks are saved or on its disk. The export then expects all of them, whatever a later start finds.

**Cost.** That report comes up to one write later, about 100 ms. A recording of an earlier release exits with 3 if a speaker crashed within 150 ms after such a report, and lost unsaved chunks.

**An offline turn whose files are emptied, cut or deleted.** No server knows of that turn, and a start that crashed before its first write also leaves an empty or torn file. A bound on the damaged bytes was rejected: it misses a
truncation, and one torn key frame can be larger than seconds of audio. The same held for an outage in the middle of a turn.

**Fix.** The missing fact is now recorded. While a written on-air chunk stays unsaved for 0.5 s, the spool keeps a file `marks-…` with the prefixes that have reached the disk. The next start reports them, and the
export expects those chunks. The servers decide, so a stale file is harmless. The marks close no epoch: as ordinary `EarlierChunks` they would have turned a 3 into a 0 after a restore. So they can only lower a status.

**Cost.** Two small synced writes a second during an outage, and none otherwise. Reports have three more kinds of mark. An offline start counts as on air until a server says otherwise, so the loss of such a spool gives 3 also if the speaker was backstage.

**What remains.** The file is up to 0.5 s behind, and first written after up to 1 s. If it is removed with the chunks, the disk equals that of a speaker who captured nothing. `TestSpoolThatIsDeletedWithItsMarkFileKeepsTheExportUnverified` is marked.

**Test.** `TestTruncatedSpoolDoesNotShortenAReportedTurn`, `TestEmptiedSpoolOfAnOfflineTurnKeepsTheExportUnverified`, `TestDamagedSpoolOfUnsavedMediaKeepsTheExportUnverified` and `TestMarkFileExistsOnlyWhileMediaStaysUnsaved`.

**Fixed** by [Closing records](../decisions/closing-records.md), which replace the mark file.
