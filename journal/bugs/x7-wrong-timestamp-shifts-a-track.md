# One wrong timestamp shifted a track, and muted speech was exported

**Found by** a tester (a model) of the encoders' fixes. The fix of X7 caused it.

**Symptom.** After one RTMP picture whose timestamp was 1 s too high, the video stayed 1 s behind the audio. 0.9 s of muted speech were exported and 1 s of on-air speech was lost, with exit status 0.

**Cause.** The timeline accepted a jump of up to 2 s ahead of the clock, which lowered the dates of both tracks. The next correct timestamp passed for a restart, and that track kept a shift of its own.

**Fix.** Once an encoder sends in real time, a track may get ahead of the clock by only its last interval and 0.1 s. Of its own shift, its previous one and the other track's, it takes the one that continues it best.
So it returns when its timestamps are correct again.

**Limit.** In a connection's first second, the limit is still 2 s. Within a backlog, a timestamp that is too high but behind the clock is accepted: the tracks stay synchronized, but that frame is dated late,
and ffmpeg can drop the pictures up to it. That was not run with ffmpeg.

**Test.** `TestWrongTimestampsOfOneTrackShiftNoOtherFrame` and `TestWrongTimestampWithinABacklogShiftsNoTrack`.
