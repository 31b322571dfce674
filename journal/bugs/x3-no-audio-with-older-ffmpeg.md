# X3: no audio by RTMP or SRT with ffmpeg 5.1, or after 26.5 hours

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** With Debian's ffmpeg as the transcoder, a stream whose video came first had no audio, live or recorded, and no warning.

**Cause.** The first Opus packet had the timestamp -585, which MPEG-TS wraps to almost 2^33. The agent did not unwrap it, and took all later audio for duplicates.

**Fix.** The agent writes its own media times, which start at one minute, and ffmpeg keeps them (`-copyts`). Input and output timestamps are unwrapped.

**What failed.** A transcoder that starts within a minute before the wrap gets negative timestamps from ffmpeg's overflow correction. By default the muxer then shifted them by 0.7 s, and with
`-avoid_negative_ts disabled` 17 of 50 pictures were dropped. `-correct_ts_overflow 0` keeps them.

**Test.** `TestTranscoderKeepsTheMediaTimesAcrossAWrap`, with each ffmpeg on `PATH`, and `TestMPEGTSKeepsEachPacketAcrossTheWrapOfItsTimestamps`.
