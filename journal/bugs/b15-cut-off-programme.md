# B15: a full disk left a cut-off programme

**Found by** a tester (a model) of the previous round.

**How it showed.** An export to a disk that filled left a cut-off `programme.mkv` under its final name.

**Cause.** Files were written under their final names.

**Fix.** Each file is written in `unfinished`, synced and then renamed.

**Test.** `TestFailedWriteLeavesNoCutOffFile` and `TestFailedFFmpegLeavesNoCutOffMP4`.

**Cost.** One fsync for each file.
