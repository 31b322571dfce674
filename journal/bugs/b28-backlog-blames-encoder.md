# B28: a pause of the speaker's program drops video and blames the encoder

**Found by** a tester (a model) of the clients.

**How it showed.** After a pause of 5 s, 139 frames were missing. After B6's fix the file had them, but 70 were rate limited, and the
page blamed the bit rate and the connection.

**Cause.** The backlog counted against the rate limit at its arrival, and as a queue on the uplink. In the gateway, a timer or another
layer that ran before the backlog also declared the open picture lost, or the main layer suspended or still.

**Fix.** A backlog goes only to the recording, and counts for neither. After a silence of all tracks, each has 200 ms to deliver its
backlog. An incomplete picture requests a key frame, and is lost only if a packet is.

**Test.** `TestBacklogIsRecordedAndBlamesNeitherEncoderNorConnection`, `TestVideoBacklogThatIsReadLastIsWholeAndKeepsItsTimes`. The
case passes with no warning. Its estimate from timestamps is 2 to 4 missing video frames, of 20 allowed; those were not traced.

**Cost.** A still picture's repetition can wait 200 ms longer.
