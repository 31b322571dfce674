# Narrow downlinks

All figures are simulated, one run each unless they say otherwise. The egress budget was being rewritten at the same time, so
only the figures within one table are comparable.

## Problem

Nothing measured an attendee's own downlink. Its level fell after four bad seconds, one level at a time, and never below the
picture. Meanwhile it asked for resends, rescues and leases, which filled the link further, and blamed its suppliers. Their
consumers' queues looked to them like a congested uplink. The hold after a fall was 20 s, whatever the link did.

## Design

`congestion.Downlink` finds an overload from what all paths have in common, with the server's path as the reference. The
governor in `attendee/quality.go` is the only owner of the accepted level. Suppliers pace video to a rate that the receiver names.

A wider link is found with a burst of recent manifests from a neighbor. That needs no new message and no egress. Packet
trains from the server were rejected by arithmetic: 6 kB every 2 s is half of what an attendee at the picture level earns.

## Each change

360 attendees, of whom 35% have narrow links. Each cell is audio and picture on time, in percent.

| Change | 900 kbit/s, 400 ms queue | 500 kbit/s, 60 ms queue | 2.6 Mbit/s, 60 ms queue | 1 Mbit/s on TCP | Egress |
| --- | --- | --- | --- | --- | --- |
| Before | 93.7, 61 | 92.1, 76 | 99.4, 89 | 89.1, 88 | 8.0% |
| Overloads set the level, and bound the repairs | 98.8, 54 | 99.4, 57 | 100, 79 | 99.7, 99 | 2.7% |
| Capacity from busy time, a pause while the queue drains, and pacing by neighbors | 99.7, 95 | 99.5, 96 | 99.9, 94 | 88.2, 88 | 3.1% |
| Late manifests do not count as cost; requests wait for the queue; a level over 90% falls on a second overload | 99.7, 97 | 99.1, 96 | 99.7, 96 | 100, 100 | 2.6% |
| The server's path tells the queue; pacing reserves room for two speakers; bursts are timed without jitter | 99.99, 100 | 99.7, 98 | 99.9, 98 | 100, 100 | 2.3% |
| Pacing by servers, no rescue of paced chunks, and 16 kB of unsent TCP (600 attendees) | 99.99, 100 | 99.8, 99 | 99.97, 99 | 100, 100 | 1.8% |

Skipping the timed try while bursts confirm the capacity, with faster pacing into deep queues, raised the picture of 583 attendees
on 625 kbit/s from 71% to 99%. The two were not measured apart.

`downlink-outage` at full size, whose targets are 95% audio, and 99% main video from 20 s on:

| Version | Audio | Main from 20 s | Violations |
| --- | --- | --- | --- |
| Released | 71% | 63% at the end | |
| The first four changes above; two seeds | 81.6%, 81.8% | 92.2%, 97.5% | 9 and 11 `egress_cap`, 2 and 4 `audio_stall` |
| The last one too, on a later budget | 96.5% | 96.6% | None |
| A pacer forgets the debits of a much lower rate | 97.9% | Met | None |
| A rise forgets the bad seconds before it; six new seeds | 96.7% to 97.7% | Met | None |

## Wrong guesses

- **The mean arrival rate is the capacity.** After a fall, the queue still holds packets of sessions that are closed. They take
  time and are not counted, so the second estimate was a third of the first, and most attendees fell to audio.
- **A burst above the capacity shows a wider link.** With 6 ms of jitter that happened every 20 s, and each try cost audio. A
  packet now enters the modeled link when it would have arrived without delay.
- **The least delay of all paths is the downlink's queue.** A path that begins behind the queue has it in its base. Attendees
  then kept replacing suppliers and fetched each manifest three times, which kept the queue full.
- **A suspected overload should stop all repairs.** A key frame on 2.6 Mbit/s looks like one, and main video fell from 99.9% to 88%.
- **TCP looks after itself.** Each client had 80 kB unsent, which is 1.6 s at 400 kbit/s. Audio waited behind it, and those
  bytes probably broke the cap by leaving seconds after their debit: the violations ended with the limit of 16 kB.
- **A rate for a supplier of audio alone is harmless.** It was a few hundred bytes a second, each rescue was debited at that
  rate, and the server sent its seeds no video for seconds after the recovery.

## What remains

At 400 kbit/s a thumbnail's key frame takes 260 ms beside the audio, so after three narrow hops the picture is late. A region
that is throttled as a whole therefore earns only its audio, and attendees on TCP wait for part of that time.

When 600 members of offices on TCP are throttled at once, the cap is still broken. TCP's resends are the likely cause.

## Regions of narrow pages

Pacing divided the link among the stripes of the highest level that fits. An attendee that was given only the picture therefore got a small share for it, or none
if main video fitted. Pacing now uses the planned stripes. Audio and picture in percent, on random workloads:

| Change | 31033, 1.7 Mbit/s | 31087, a third on 1.4 Mbit/s | 31017, 870 kbit/s |
| --- | --- | --- | --- |
| None | 87.6, 47; `audio_stall` | 84.0, 53 | 89.4, 19 |
| **Pacing by the planned stripes** | 89.6, 59 | 79.9, 58 | 85.5, 17 |
| That, and batches only where the link has no room. Rejected. | 92.4, 61 | 74.9, 55; `audio_stall` | 84.6, 11 |
| Both, and padding before the first video where many have overloaded. Rejected. | 84.8, 57; `audio_stall` | 86.8, 72 | 89.9, 45 |

Single runs of these workloads differ by several points after any change. The test before the first video is the most promising for the picture, but it delays the income
that pays for the audio of members whom no peer reaches.
