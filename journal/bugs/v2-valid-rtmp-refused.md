# V2: valid RTMP was refused with the advice to use H.264 and AAC

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** AAC with a program config element, an empty first AVC header, AMF3 data, an AMF0 date, empty audio, `avc1`, chunk stream 64 and a large chunk size each ended the connection.

**Cause.** The library parses every message, and fails at any that it does not know. The agent then encoded the parsed configuration again, which lost parts of it.

**Fix.** The agent joins the chunks itself, and passes audio and video bodies to ffmpeg unparsed. It ignores other messages. The library keeps the handshake and the commands; its chunk reader is private to it.

**Cost.** 170 lines of chunk parsing. RTMPE, which the manual never offered, no longer connects. Aggregate messages are refused by name.

**Test.** `TestValidChunksAreJoined`, `TestMessagesAreForwardedIgnoredOrRefused`, `TestRTMPPublishesWhatFFmpegSends` and `FuzzRTMPMessages`.
