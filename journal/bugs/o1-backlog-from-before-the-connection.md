# A backlog from before an RTMP connection put backstage audio on air

**Found by** a tester (a model) of the encoders' fixes. 1203d532 has it too.

**Symptom.** An encoder connected 6 s after it began to capture, and sent its queue at 4 times real time. 5 s of backstage speech were heard and exported, and the speaker stayed 3.5 s late.

**Cause.** The earliest capture time comes from the least delay so far. That was still falling when the first frames were published.

**Fix.** A connection's first frames are held until the least delay has not fallen by 50 ms in 0.25 s, for at most 15 s.

**Cost.** Each RTMP or SRT connection publishes its first frame at least 0.25 s after its first packet.

**What remains.** n-input4: a backlog that drains at under 1.2 times real time, pauses for 0.25 s, or outlasts the hold is still dated too late. A hold that detected it would delay every connection by seconds.

n-input5: the delay stays until the speaker pauses, 2.4 to 4.4 s in the tester's cases, because no frame is recorded over 2 s before its connection. A delay also stays after a backlog of audio in bursts,
as from ffmpeg's default muxing for SRT, because the pacer skips only for a steady publisher. No fix was tried for either.

**Test.** `TestBacklogFromBeforeTheConnectionHasTrueSourceTimes` and `TestHoldOfTheFirstFramesIsBounded`.
Marked: `TestSlowBacklogFromBeforeTheConnectionHasTrueSourceTimes`, `TestBacklogFromBeforeTheConnectionLeavesNoDelay` and `TestBacklogOfAudioInBurstsLeavesNoDelay`.
