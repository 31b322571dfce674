# n-dating10: a WHIP backlog that never drained aired muted speech

**Found by** a tester (a model) of the clients, as a variant of O1. The limit that remains is in [n-dating10-late-frames-across-a-command.md](n-dating10-late-frames-across-a-command.md).

**Symptom.** A WHIP encoder stalled and stayed late. After an unmute, that much muted speech was aired and exported. Before a mute, that much was left out without a warning.

**Cause.** One pause and then a constant lateness counted as proof of a stopped media clock, which raised the earliest capture time. So did a lateness that grew by under 2%, which the capture clock follows without a step.

**Fix.** There is no such proof, and its code is deleted. As for RTMP, the earliest capture time comes from the least offset so far, and rises only by the possible drift of 0.1%. The capture clock still decides when a frame plays.
The speaker page of the agent is exempt: its microphone stops the RTP clock, and no queue stands on loopback.

**Rejected: sender reports.** RFC 3550 has them relate the sampling clock to the wall clock, which would show a stop. But pion extrapolates from the time at which it sent the last packet, so a backlog ahead of its packetizer
gives the report of a stopped clock. ffmpeg extrapolates from its first packet, so it never reports one. Trusting them would air the muted speech of the first kind of sender. This is from memory of their sources, and was not measured.

**Cost.** A WHIP encoder whose clock did stop for D has D withheld beside each command, live too, until it reconnects or 1,000 D have passed. The export names it. From 2 s on, the speaker page and the log say to reconnect.

**What remains.** The allowance for drift forgets 1 ms of a standing backlog each second, by every protocol.

**Test.** `TestBacklogThatNeverCatchesUpKeepsItsEarliestSourceTimes`, for three sets of tracks, five rates and three stalls. `TestVideoAfterAPauseOfAllTracksHasItsTrueTime` expected the opposite of the same packets.
It now checks both ends of the span, and still the true capture times.
