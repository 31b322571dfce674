# n-input17: a repetition of a file's first burst interrupted its video

**Found by** a developer (a model) who followed a tester's lead about ffmpeg starting just before Go live.

**Symptom.** With `source=file` and a first key frame just after Go live, attendees and the export lacked 0.4 s of video before the second key frame. The export exited with 0.

**Cause.** A repetition took its source time from a stored frame whose capture time lacks the pacer's delay. It was dated 0.2 s before its frames, so it was off air, and the frames after it could not be decoded.

**Fix.** It takes that frame's source time itself. On real processes, the two start times that showed the gap no longer do. **Cost.** None.

**Test.** `TestRepetitionOfAFilesFirstBurstIsNotDatedBeforeItsFrames`.

**The lead.** Without `source=file`, ffmpeg's first 0.5 s arrive at once, as [a queue](n-input4-queue-from-before-the-connection.md) from before the command does. They are withheld and named, and the export exits with 1.
The release before aired them, and so aired such a queue too. With `source=file` the export exits with 0.
