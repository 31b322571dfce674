# n-export9: a cut-off MP4 with ffmpeg 5

**Found by** `TestFailedFFmpegLeavesNoCutOffMP4`, when it ran with Debian's ffmpeg 5.1.

**Symptom.** If the disk filled up while ffmpeg wrote the end of `programme.mp4`, the export kept the unplayable file and exited with 0. A replay is built in the same way.

**Cause.** That ffmpeg logs a failure to write the trailer, and exits with 0.

**Fix.** The export checks that the file's boxes end with it and include the index. `-xerror` would also fail on a damaged frame.

**Cost.** None.

**Test.** `TestFFmpegThatHidesItsFailureLeavesNoCutOffMP4`.
