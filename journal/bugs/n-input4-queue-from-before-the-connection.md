# n-input4: a slow or pausing queue from before the connection aired muted speech

**Found by** a tester (a model) of the encoders' fixes. See [o1-backlog-from-before-the-connection.md](o1-backlog-from-before-the-connection.md).

**Symptom.** An encoder connected with 6 s of earlier media. By WHIP, or at under 1.2 times real time, with a pause or for over 15 s, its muted part was aired and exported.

**Cause.** A frame was published with the least delay so far, while that was still falling. Only RTMP and SRT waited, and only for a fast and even fall.

**Fix.** `InitialQueue` follows the fall for every protocol, also through pauses, and when it starts later. The missing fact was whether it matters: the speaker now tells the receiver since when it is on air.
If that is under a minute, or it is off air, the pacer holds the frames until the fall ends, and lowers their earliest capture times with it. Otherwise no frame waits.
A frame that has waited for a minute, or whose connection ends first, gets a span of a minute. A frame from before both the program's start and its time on air is marked, since no timestamp can express its source time.

On real processes, a WHIP queue of 6 s at 4 times real time with 5 s of backstage audio exported 5.1 s to 35.0 s. An RTMP queue of 2 s at 1.15 times with 1.5 s muted exported 1.6 s to 35.9 s. The viewer heard nothing earlier.

**Cost.** Within a minute of going on air, a WHIP connection's first frames wait 0.12 s or more, and attendees miss what arrives while a queue drains: 12 s in the RTMP case. The recording has it.
The lead of a WHIP file without `source=file` is dated before its connection, as by RTMP. The latest capture times are not lowered, so the export names the off-air part of a queue and exits with 1.

**What has no fix.** Encoder A is live. Encoder B has a queue of 6 s, and sends it in real time. Both deliver the same packets at the same times, and no protocol carries a capture time on a clock that the agent knows.
A's first frame must play, so B's does. The same holds for B's frames up to the moment at which it speeds up, and for a first frame after which it pauses.

**What was decided.** A fall of under 1/13 of the elapsed time is not held. ffmpeg makes up for its handshake at 1.05 times real time, for up to 20 s. Holding that would silence the documented command whenever it starts soon after going on air.

**Rejected.** A span of a minute without a hold withholds on-air frames for good. A correction in the export leaves the live leak, and cannot tell two publishers of one epoch apart.

**Tests.** `TestQueueFromBeforeTheSessionHasTrueSourceTimes`, `TestQueueThatOutlastsItsSessionIsNotDatedAfterItsCapture`, `TestSlowBacklogFromBeforeTheConnectionHasTrueSourceTimes` and
`TestBacklogFromBeforeTheConnectionThatPausesHasTrueSourceTimes`. For the other direction, `TestQueueDelaysNoFrameWithoutACommandNearIt` and `TestPublisherNearRealTimeIsLiveFromItsFirstFrameAfterACommand`.
Marked: `TestQueueAtTheRateOfFFmpegsCatchUpHasTrueSourceTimes`.

**Regression of the fix.** A tester (a model) found that a longer run of B-frames counted as a draining queue: a file with 2 pictures a second went silent for 4.5 s, and then stayed 7 s late.
The queue is now measured by decoding times. `TestLongerRunOfBFramesIsNoInitialQueue`.

## Longer pauses

**Symptom.** A queue that paused for over 3 s, or that made up for a shorter pause slowly, was published with the least delay so far.

**Cause.** A timer ended the wait, although silence shows nothing about a queue.

**Fix.** Only arrivals end it: timely ones, or 3 s of late ones whose delay does not fall at the rate of a draining queue. A pause counts towards those 3 s unless the encoder is later than ever after it.
The first version counted every pause as 1 s. A real file of slides, which arrives in bursts, was then held for four bursts, or withheld whole.

**Cost.** If a first burst is followed by a pause, within a minute of going on air, attendees get nothing until the next arrivals. If the connection ends first, the burst is withheld and named.

**Tests.** `TestQueueThatPausesForLongHasTrueSourceTimes`, and for the other direction `TestEncoderThatStaysLateAfterAPauseInItsQueueIsPublished`.

**Open.** A tester (a model) of this fix sent a queue at 1.5 times real time, then at 0.6 times for 3.7 s, and then at 3 times. The slow part ended the wait, and 2 to 3 s of muted speech were aired and exported.
Up to then those are the arrivals of a file with a first burst on a narrow link, which must play. Giving the held frames their widest span would not cover the frames after them.
Marked: `TestQueueThatFallsBehindAgainHasTrueSourceTimes`.

## Revising the times at the export

**Fix.** The gateway measures by how much the least delay falls after the first published frame. From 2 s on, beyond possible drift, the frames carry that as a revision, and the speaker puts it in its
[closing record](../decisions/closing-records.md). The export lowers the earliest capture times by it, and its rule for late frames does the rest. A range of timestamps tells two publishers of one epoch apart.

In the simulation a queue of 3 s at 1.05 times real time had 138 backstage audio frames in a complete export. It now has none, and exits with 1. A pause after the first frame and a second backlog are alike.

**Rejected.** Storing every arrival, and dating without a threshold. ffmpeg makes up for its handshake by up to 1 s, so each command in its first 20 s would give exit status 1.
A fall after 10 s of timely arrivals is ignored for the same reason: a file whose video pauses has one. Neither alternative was built.

**Cost.** One duration covers the whole drain, so up to the queue's length of on-air media is withheld beside each command in it. `--include-withheld` has it. A record holds two revisions, and merges older ones.

**What remains.** Attendees still hear the queue, so both marked tests stay. The export has a queue of under 2 s, and one from before the program's start, which no timestamp can express.

**Tests.** `TestExportWithholdsAQueueThatShowsAfterItsPublication`, and on real processes `TestExportWithholdsAQueueThatDrainsSlowlyByRTMPAndSRT`.
For the other direction, `TestExportOfAnEncoderThatMakesUpForItsHandshakeIsComplete` and `TestLeadAfterASteadyStartHasNoRevision`.

**Later.** [Dating at the export](../decisions/dating-at-the-export.md) deleted both thresholds, and covers the time before the program's start.
