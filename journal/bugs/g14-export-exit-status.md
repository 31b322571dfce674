# G14: wrong exit statuses of an export

Found by a tester (a model) of the operator's tools, and one of storage.

**Symptom.** A full disk during the MP4 gave 228. With one server gone, the manual's procedure exited with 1 although nothing was missing. So did an
export after `meeting start`.

**Cause.** ffmpeg's status passed through the wrapped error. Each start makes a store stale, and without the third server it stays so.

**Fix.** The error no longer wraps ffmpeg's. A ledger records that its server was not stale after the meeting's end, which proves as much as a running
server. The manual now says to export from the remaining directories.

**Test.** `TestFailedFFmpegLeavesNoCutOffMP4`, `TestExportExitsWithZeroOnlyIfItsSourcesCoverTheWholeMeeting`.

**Cost.** One byte in the ledger.
