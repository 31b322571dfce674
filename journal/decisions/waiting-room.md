# The waiting room, and the start after Go live

Figures are simulated, one run each, unless machines are named.

## Problem

On machines, 13,000 pages had 44% of their main video 5 s after Go live, and 99% after 21 s, with idle machines. The limit is 2.5 s.

**Wrong guess:** that credit compounds too slowly after Go live. A trace of every tick showed that the time was lost before it. With `--virtual-machines` (seed 9306), about 600 of 13,000 pages had the links for main video
at Go live, 65 s after the first arrival. The ramp after it was the rest of the waiting room's work, at the pace of the cells' processors.

## What a join costs

Before Go live only the floor pays: 2 MB/s, and 250 B/s for each attendee with a session. A waiting page itself costs about 160 B/s in acknowledgments, `Status` and STUN. These are the first 35 s of 4,300 pages, before the changes:

| Egress | MB | Count |
| --- | --- | --- |
| Packets in sessions | 35.6 | 200,000, of which half carry one signal. Their messages are 14 MB. |
| TCP's acknowledgments | 10.7 | |
| TCP and TLS handshakes | 10.1 | 5,900. Every page first dials the region's first cell. |
| STUN answers | 9.2 | 154,000 |

That is 12 kB for each join, so 13,000 need about 54 s if nothing is wasted.

## Causes and changes

| Wrong state | Effect | Change, only before Go live |
| --- | --- | --- |
| The floor was divided by members | The first server had 5,900 members and 4 MB unspent. The others had 4,000 queued handshakes and 0.24 MB/s each, and admitted 25 a second. | An unfinished join weighs as 8 members. |
| Links preceded handshakes | The groups split late, after most links existed, and the attendees' part of the floor grew slowly. | Handshakes come first. |
| A page in the wrong cell was admitted after 1.5 s | Its links, and those of its children, were built twice. | A page that is due to move gets no link. |
| Each signal was a packet | 110 bytes of headers for 82 of signal | Signals to one page share a packet in each tick. |

**Each alone.** 3,000 pages arrive in 5.5 s, and split twice (seed 9441). The figure is those with all links after 15 s.

| With | All links |
| --- | --- |
| None of the four | 531 |
| All | 2,322 |
| All but the weights | 1,188 |
| All but the order of handshakes | 707 |
| All but the rule for pages that move | 2,053 |
| All but the shared packets | 2,326. They save 17% of the session bytes for each link, but the budget was not the limit at the end. |

With all four, 13,000 pages have their links after about 52 s, and 31,500 that arrive in 60 s after 110 s.

## The bound after Go live

The cap's rule alone would allow everything at once: egress is 7% of a delivery that follows within 2 s. But a server cannot count on delivery before it is reported.

| For 13,000 pages | |
| --- | --- |
| Until the first reports are complete | 1.5 s |
| Budget in that time: 4.6 MB counted in advance, and the floor, less control traffic | 8.3 MB |
| All seeds for that time | 20 MB |
| Audio of the 5% without UDP for that time | 9 MB |
| Credit for each byte of a seed | About 50 |

So about 40% of the mesh can start at once. Its credit passes the floor of a window in 0.1 s, and pays for all the rest. With a requested key frame and the playout delay, **everybody can have main video after 2.2 s.**
In the simulator the allowance covers the whole plan after 3.0 s. The floor cannot pay for all audio in the first 1.5 s, and those who cannot share lose some of it.

## Three more causes, from the logs of machines

The first run of 40,000 with those changes still had only 88% of main video in North America.

| Wrong estimator or state | Effect | Change |
| --- | --- | --- |
| The stripes' costs included requested key frames | They rose by 35% after Go live and by 25% after a failover, in every cell of every region. Full relays counted as overbooked, and the last stripe's copies on the server went from 105 to 258 or 508. | A rise counts only if the previous window has it too, or it exceeds 50%. |
| Admissions left nothing for STUN answers | One cell dropped 1,500 to 9,000 a second. Its dials failed, and 1,300 of 1,700 pages lost their level before Go live. | Before Go live, answers to members precede admissions. |
| A dial that a saturated cell had delayed was a verdict on the page's network | 900 of 2,500 pages counted as cut off, and took their audio from that cell. | It blames nobody. |

These three and [the choice of seeds](seed-selection.md) were measured only together. With 4,300 pages, `--virtual-machines` and a killed server (seed 9321), main video went from 94.6% to 99.2%. The seconds of the failover went from 96, 74, 73 and 84% to 96, 95, 99 and 100%.

| North America on machines, with a killed server | Audio, % | Main, % | Egress, % |
| --- | --- | --- | --- |
| Before, invalid | 99.81 | 94.8 | 7.2 |
| The waiting room, within the run of 40,000 | 98.8 | 88.0 | |
| And the cell's changes for a busy processor, as the only large region | 99.93 | 98.6 | 7.26 |
| And these four, likewise, on a new seed | 99.991 | 99.64 | 6.64 |

The excerpts' savings also counted the whole wait as the first second, so single members' audio seemed free or negative for 4 s. Correcting that changed no figure of 4,300 pages after a wait of 55 s (seed 9451).

## Handshakes that arrive together

- **Backups.** Every page dialed its backup with its first delivery. In the ramp, handshakes took a quarter of the servers' time. Pages that have waited now spread those dials over two redial spreads, 17 s at 13,000.
- **The return to a restarted server.** A group learned of its move and opened 2,200 connections in 2 s. That saturated the cell, so those who had joined it went back, and main video was at 92% to 98% for 9 s. The cell is now the group's backup for 2.5 s first.

Neither was measured alone. With both, the 40,000 on machines had 99.95% of audio and 99.09% of main video. North America had 99.88% and 97.3%, and **its killed server still cost 7 s at 52% to 76% of main video.**

## India of town-hall

At full size, with a warmup of 120 s instead of 200, and only until 6 or 8 s after Go live at second 10. A run takes about 100 core-minutes.

| Second | 11 | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- |
| Target for audio, % | 90 | 90 | 90 | 99.9 | 99.9 |
| Audio on 92a428a0, seed 9411 | **84.2** | 98.3 | 99.7 | 99.96 | 100.00 |
| Audio on aa63b027, seed 9412 | 94.9 | 99.5 | 99.90 | 99.99 | 100.00 |

Main video had at least 99.2% from second 15 in the first run, and 99.9% from second 14 in the second, against a target of 99%. Neither had a violation. The second has the corrected savings and keeps paused copies, but also another seed.
Good sessions were 29% and 81% of these few seconds, in which 50 to 70 ms of lost audio fail one. That says nothing about the target of 97% over 110 s, which **was not measured.**

**The arithmetic of second 11.** In the first run, no credit counted before about 11.4 s. The floor of 34,500 is 10.6 MB/s, and the joins have left nothing in advance.

| Use | MB/s |
| --- | --- |
| Acknowledgments, `Status` and STUN of those who wait | 5.5 |
| Signals and handshakes of the joins in progress | Up to 5.5 |
| Seeds of audio | 2.3 |
| Seeds of video, if all started | 50 |
| Audio of the 5% without UDP | 14 |

So those 5% cannot have audio before the credit. Another 1,250 members and some of 1,100 queued connections were not admitted yet, which is 4% to 7%. **Until the credit, the bound is thus about 90%.** The second run exceeds it because its credit paid for most of that second: it sent 117 MB in it, and the first 56.
In the first run the mesh lost audio too, while the budget was overdrawn. Untried: no answers to STUN in the first 1.4 s, as after a pause, which would free a third of the floor.

The first run also showed that the first cohort took the level from half of the pages without UDP, although the allocator had paused their copies. Paused copies now stay.
With 900 joins at the Go live of 1,500 (seed 9461), those pages have 96% of their main video instead of 74%, and all have 94.2% of the audio instead of 94.6%.

## Not built

- **The assignment in the page's configuration.** It would save the first handshake of five in six pages: 22 of 190 MB at 13,000, and more with a real certificate chain. The testbed on sockets makes no such request, so machines could not have confirmed it.
- **Counting the attendees' floor in advance.** The rule grants a window the floor of its largest audience, so 13,000 could spend 20 MB at once instead of 4.6. But after a failover two servers would count the same attendees, which the proof of the cap excludes.
- **Splitting by the rate of arrivals.** A region of 5,000 would split in its 25th second without needing to.
