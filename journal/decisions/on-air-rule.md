# What was on air

## Problem

The first export published a frame if some server had aired it, or if it lay in a gap between two aired frames. Tests
with commands among the faults showed that to be wrong in both directions:

- A speaker who was offline while moved backstage and back had all 8 s of it published.
- A command given across a partition did not apply until the heal. Even without a fault, a far region's mute left 169 ms of speech in.
- Media that was saved after the last live frame was in no file, although the export said that it was complete.
- When a partition healed, chunks overtook the log, and the other region heard about 20 backstage audio frames.

The cause is the same: each server judged by its own state at arrival, and a frame's fate should follow from the
commands and its capture time.

## Marks

The speaker puts a 2-bit mark in spare flag bits of the chunk body, so spools, segments and parity carry it unchanged and
version 1 bodies read as unmarked. One bit was not enough: other speakers hear backstage audio, see an on-stage speaker before
the start, and must not hear a muted one.

A server cannot change a body, so its mark travels in the live envelope, and goes to the history for the export.
Parity restores only bodies, so a chunk that only its server marked gets no parity. With the speaker's mark alone, a speaker who
could send but not hear was aired after a heal (59 audio frames over three servers).

## Placing a command on a speaker's timestamps

| Option | Why not |
| --- | --- |
| Calendar times | Regions were 20 s apart in the tests. It remains for version 1 logs, which have nothing else. |
| The accepting server stamps each speaker's current timestamp on the entry | It knows nothing of an epoch that began behind a partition, and an entry must fit a datagram. |
| Each server notes when it learned of the entry | That is only an upper bound. Taking off air needs the lower one. |
| The speaker records its clock readings as a stream | It dates every epoch, but needs a new kind of stream in the spool, the store and the checker. |

Chosen: the entry has the accepting process and its monotonic time. Servers note the readings that they already have of each
other's and the speakers' clocks, with `clocksync`'s bounds, which hold for any asymmetry. Each reading is two statements of the
form "clock A showed a no later than clock B showed b". The export finds the tightest chain of those, widened by 400 ppm, in
each direction. It then evaluates the log twice, with each command at either end of its interval, through the same
`control.Log.GetSnapshot` that the servers use.

Readings alone left two clocks unrelated when every node had restarted. Each of these cases withheld a whole meeting, so two more statements were added:

| Case | Statement |
| --- | --- |
| The end is given after a restart of all servers. | A server's start follows the last note of its earlier starts, which it finds on its disk. |
| The history of the start that accepted `go_live` is gone. | An entry was issued before it was in the observer's log. |

A speaker whose network dropped within 130 ms of its first feedback chose an epoch that no server ever saw (2 of 400 campaign
seeds). It now numbers no frame until a server has confirmed the epoch, which costs one round trip at the start.

Notes used to be dropped while a disk was full. They are now kept and written again until they are durable.

## What the bound costs

The most on-air media lost beside any of 200 commands, in the ingest tests' cluster (169 ms backbone, speaker 14 ms from its servers):

| Command accepted in | Audio before going off air | Audio after going on air | Video after going on air |
| --- | --- | --- | --- |
| The speaker's region | 21 ms | 26 ms | 51 ms |
| The other region | 201 ms | 186 ms | 224 ms |

The last figure was first 698 ms, in 3 of 50 cases. The guess was that a lagging server had marked the key frame. The cause was that
a server's key frame request overtook the feedback with the command: the encoder answered it off air, and made the next key frame
500 ms later. An off-air speaker now waits 60 ms before it passes such a request on.

## A missing log

Writing no file without every region's log is safe, and useless if a region is gone for good. Ignoring it can leak. Servers
therefore note when their stored log last equalled each other server's. Frames up to that time are exported, and later ones are
withheld unless the operator asks for them.

## Selection before writing

The old export decided while it streamed payloads to Matroska, so the simulator could not judge it. `SelectFrames` now works on
an index of 20 bytes a frame. An hour of 12 speakers took 61 to 81 s before and 67 to 68 s after, on a shared machine and not alternated.

- Two epochs of one speaker can overlap, and a Matroska track has one voice. The earlier one's part gets a file of its own. Moving the
  whole later epoch there would have split the file at every ordinary takeover.
- The programme first chose its voice among epochs, which dropped a packet at each restart. It chooses among files.
- It first followed a shot even where a command across a partition had removed that picture, and showed nothing. The campaign found
  that. It also found chunks that overtook the entry naming their speaker, in a meeting that starts live.
