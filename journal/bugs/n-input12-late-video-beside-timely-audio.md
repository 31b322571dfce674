# n-input12: late video beside a command is omitted without a report if its audio was timely

**Found by** `TestNumberedFramesOfAWHIPEncoderAreExportedOrNamedOnlyIfOnAir`, in 6 of 500 seeds. No seed aired or exported an off-air frame, or omitted over 250 ms of audio without a report.

**Symptom.** After a stall of a WHIP encoder across a move backstage, the export lacked up to 0.9 s of on-air video, and named nothing.

**Cause.** The receiver released the pictures before the end of their backlog had proved their capture times, so their span crossed the command. The audio's was proved.
The export reports no late video beside timely audio, since large key frames of a shared screen would make it exit with 1 at most commands.

**Fix, for 4 of those seeds.** The end of the audio's backlog released the pictures although the rest of theirs was read next. They now wait 50 ms for it.

**Cost.** A late picture waits up to 50 ms longer at the end of a backlog.

**Second cause.** In a backlog that drains slowly, the video's capture clock steps and the audio's does not. The pictures of the next backlog then seemed timely that much too early, and were released before its end had proved their times.

**Fix.** While the audio's backlog is undecided or has just ended, a picture's lateness includes what only its own clock has followed.

**Cost.** Such a picture waits for its audio, at most 1.2 s.

**Rejected, not built.** The export could excuse only video behind a large frame, but that would also report a page's late camera, whose frequency has not been measured.

**Tests.** `TestVideoWhoseBacklogEndsJustAfterTheAudiosIsExported` and `TestLateVideoBesideTimelyAudioIsExportedOrNamed`.
