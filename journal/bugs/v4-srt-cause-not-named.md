# V4: an SRT refusal was silent, and a warning named the wrong setting

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** SRT 1.3.4, `tlpktdrop=0` and `nakreport=0` were refused without a log line. ffmpeg's default muxing got the advice to raise the frame rate.

**Cause.** The library rejects those handshakes before the agent sees them. The warning was written for WHIP.

**Fix.** The library's reasons are logged, at most 5 a second. They stay off the speaker page, since the sender is not authenticated yet. An RTMP or SRT publisher's warning names `-muxdelay 0`.

**Test.** `TestSRTHandshakeRefusalIsLogged` and `TestBurstWarningOfATranscodedPublisherNamesTheMuxer`.
