# Dating an encoder's frames at the export

## Problem

The gateway dates a frame by the least delay so far, and must publish it at once. If the encoder has a queue, a later arrival shows that the frame was older, and perhaps muted or backstage.
[The first revision](../bugs/n-input4-queue-from-before-the-connection.md#revising-the-times-at-the-export) stored one duration, and guessed by two thresholds whether a fall of the delay was a queue: at least 2 s, and within 10 s of timely arrivals.
It also stopped at the program's start. A simulation of each of those three exported backstage speech.

## Choice

The earliest capture time of a frame is its media time plus the least offset of the **whole** connection. Its chunk already has the media time plus the least offset so far. So of all arrivals, only those that lower the least offset add anything.
The closing record gets each such fall with its time, and the export subtracts the later falls from each frame. The thresholds are deleted. A frame can now be dated before the program's timestamp 0, and the control log is applied there too.

| Simulated encoder, queue captured backstage | Backstage audio frames exported before | Status | Now | Status |
| --- | --- | --- | --- | --- |
| 1 s at 1.05 times real time | 38 | 0 | 0 | 1 |
| 3 s that stands for 15 s | 138 | 0 | 0 | 1 |
| The same from before the program's start | 138 | 3, for the restart | 0 | 1 |
| 3 s at 1.05 times; 3 s that falls behind again | 0 | 1 | 0 | 1 |

None of these omits an on-air frame. With a pause after the first frame, 144 are withheld and named, and 140 were before: the frames that still wait in the gateway are lowered there, and again by the revision.

- **Drift.** A fall of under 2 ms a second is no queue: a fast clock explains half of it, and the gateway's own allowance for a slow one the rest. The first revision comes once the remainder reaches 250 ms, the error bound of a command.
- **Size.** A record holds six falls, and merges the neighbors with the least sum. That only widens a span, by at most a third of the queue. Merging by the least added area was tried first: it always took the newest fall, and gave 46%.

## Options

| Rejected | Why |
| --- | --- |
| A sample of media time and arrival every 100 ms, in a new stream | 36,000 samples an hour, of which the export needs the few minima. A new stream needs its own completeness, repair and deletion, which the closing record has. Not built. |
| Lowering the latest times too | It dates a live encoder exactly, and would give status 0. A file that was not declared would then lose what attendees heard, without a word. |
| Status 0 with a warning for falls of under 2 s | It keeps 0 for an undeclared file of ffmpeg, and is a false 0 for it. |
| Deleting the gateway's own dating | Attendees need it. `InitialQueue`, the late frames' holds and the skips decide what is aired, and their times are in every stored chunk. Only the export's guess is gone. |

**Cost.** ffmpeg's `-re` makes up for its handshake like a slow queue. Without `source=file`, a command in its first 20 s now withholds up to about 1 s, with status 1. RTMP and SRT had no such declaration, and now have one.
The test that expected 0 for those arrivals exported 38 backstage frames without counting them. It now declares a file, and the undeclared case must be withheld.

## What cannot be known

Each pair delivers the same packets at the same times up to the moment named.

| One encoder | Another | Same until | So |
| --- | --- | --- | --- |
| Is live | Sends a queue of 6 s in real time | The second speeds up | Attendees get the queue. The two marked tests of n-input4 cannot pass. |
| Is live | Never makes up for its queue, or only after the export or a crash | For ever | The export has that part. No protocol carries a capture time on a clock that the agent knows. |
| Sends a file with a lead | Drains a queue | For ever | Only the declaration separates them. |
| Keeps its slide | Changes it, and that picture is lost whole without a report | Its next picture | The earlier slide is repeated (n-input7). The next picture shows the loss but not its time, and the export does not yet use that. |

## The other rows

- **n-input15** and **n-input7's status.** Media that has arrived and is not converted keeps the closing record open, so the export exits with 3. A turn within a pause of the video still has no picture with status 0.
  No frame was captured in that turn, and attendees saw none, so the export lacks nothing that was on air.
- **n-dating11** stays open. The lead and a held queue are only in memory, and a crash loses them. That can no longer give 0: `TestCrashWhileAQueueIsHeldLeavesTheExportUnverified`.
  To spool a frame on arrival, the speaker would need provisional chunks that a later publisher can withdraw, as it has for its own first frames. That was not built.
