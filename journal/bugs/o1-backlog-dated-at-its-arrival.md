# O1: a backlog of muted or backstage media went on air

**Found by** a tester (a model) of the clients.

**Symptom.** A muted RTMP speaker's link was too narrow for 12 s, or the transcoder was slow. After the unmute, 5 s of muted speech were heard and exported, with exit status 0.
Backstage video did the same after an outage, once also by WHIP.

**Cause.** Frames were dated when they left ffmpeg. The receiver took frames that stayed late for a stopped media clock, and that one guess decided both when they played and whether they were on air.

**Fix.** RTMP and SRT are demultiplexed in the agent, whose `timeline` dates each packet on arrival, ahead of the transcoders. The earliest capture time comes from the least delay ever seen, and
no late arrival raises it. The receiver still guesses when a frame plays.

For WHIP, a step of the capture clock raises the earliest time only if one pause explains it and the lateness is constant afterwards. A growing or draining backlog does not.

**Cost.** An RTMP or SRT encoder that falls behind by D and stays there has D withheld beside each command, until it reconnects or 1,000 D have passed. After an unmute, attendees do not hear that part.
The export names it and exits with 1; in the narrow link's case it named 0.8 s. The log says so from 2 s on. The same holds for WHIP after a step without proof. Media that is sent ahead of the clock, such as
the first 0.5 s of `ffmpeg -re`, is dated before the connection. Video that waits for a stalled transcoder goes only to the recording, where it used to play late.
`BenchmarkDelay` gave 97 ms for RTMP's audio (80 to 87 before) and 710 ms with B-frames (674 before), in one run on a busy machine.

**What failed.** With playout times that were fixed when a frame left ffmpeg, a backlog that arrived in parts was recorded 3.6 s late. They are now evaluated when the receiver releases the frame.

**What remains.** By WHIP, a backlog that drains at about 0.8 to 1.2 times real time after one pause passes for a stopped clock. See n-dating10.

**Test.** `TestEachFrameIsDatedThroughBacklogsStallsAndLateTracks` (100 seeds), and for WHIP `TestSlowBacklogKeepsItsEarliestSourceTimes` (150 seeds).

**A regression of the first version,** found by reading it. With one playout time for both tracks, a track that always arrives later than the other was too late for attendees: audio that a hardware muxer
sends 0.9 s after its video, or sparse pictures that MPEG-TS holds until the next. A steady lateness of up to 5 s now delays both tracks after about a second, and a sparse picture plays when it is converted.
Neither changes a source time. `TestTrackThatArrivesSteadilyLaterIsLiveAndSynchronized` and `TestSparsePictureThatIsHeldUntilTheNextIsLive` show it.
