# n-delivery9: an agent on TCP with a narrow downlink loses audio at each trial of main video

The trials are gone: see [path-estimator.md](../decisions/path-estimator.md). The loss at the moment of narrowing remains, and a join on a narrow link is such a moment.
The steps with real agents were not repeated.

**Found by** a tester (a model) of live delivery.

**Symptom.** Agents without UDP on 600 to 1,300 kbit/s lose 1 to 9 s of audio at the join and at most trials of the full level. They may then have no picture for a minute.
Processor load is not the cause: an unlimited agent of the same runs played 99.9% or more, and so did the same links on UDP.

**Cause.** A log of the governor and samples of `ss -ti` on the servers show five steps.

1. At a low level the connection loses nothing, and its congestion window grows to about 140 segments.
2. A trial has no rate limit. The window takes its backfill and key frame, so `hasRoomForVideo` sees nothing unsent. In one sample 80 of 102 segments were lost.
   Audio waits behind their retransmission, and behind up to 65 kB unsent, since a backfill does not check the room for each chunk.
3. The primary seems silent. The backup is asked for media too, over the same link.
4. The capacity is measured during the recovery, at about half its value. `IsWider` later finds the true rate, and starts the next trial early.
5. While all manifests are late, each overload lowers the level once more, down to audio alone.

**Attempts.** Real processes with BBR, the tester's steps, audio from 20 s to 110 s. Each attempt includes those above it, and ran once.

| Version | Audio at 600, 1,000 and 1,300 kbit/s | Video frames/s, of 15 |
| --- | --- | --- |
| Unchanged | 91.6%, 98.6%, 97.5% | 1.9, 14.8, 14.3 |
| Unchanged | 94.6%, 96.0%, 97.4% | 3.6, 9.6, 14.4 |
| Batches and backfills check the room for each chunk | 96.7%, 96.5%, 99.9% | 14.2, 3.8, 15.0 |
| A server's packets are no evidence of a wider link | 97.0%, 98.0%, 100% | 0.8, 14.6, 15.0 |
| Unacknowledged bytes count as unsent during loss or queueing | 96.2%, 100%, 99.6% | 0.7, 15.0, 13.4 |

In every version a trial at 600 kbit/s still cost over 2 s of audio, and an agent lost its picture for a minute. None was kept: the gain is near the spread
of the runs, the second leaves a recovered link to holds of up to 2 minutes, and the other two restrict the video of every TCP client, which was not measured on wide links.
TCP cannot withdraw what it has accepted, so a fix probably needs a trial that raises its rate in steps.

**Test.** `TestNarrowDownlinkOnTCPKeepsAudio` passes. The emulated TCP lost under 1% of the audio there, much less than the kernel's.

**Rerun (Z7).** Real agents on TCP behind queues of 50 ms, one run: a fall to 600, 1,000 and 1,300 kbit/s cost 0, 0.46 and 0 s of audio. In the next 45 s they lost none and played 14 to 15 frames/s,
as did one that joined on 600 kbit/s. The loss at the moment of narrowing stays open: `TestDownlinkOnTCPThatNarrowsBehindAShallowQueueKeepsAudio` loses 0.9 s and is expected to fail.
