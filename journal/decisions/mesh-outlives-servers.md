# The mesh outlives its servers

All figures are simulated unless they name Chromium, and are one run each. The servers lose power at 3 s and return at 10 s. The runs before 5461f51
used unfinished versions of the budget's order and of the mesh's request rules, so they compare steps and not commits.

## Problem

`region-restart-browsers` played 12% of its audio on 1afd69d. Every attendee closed its links after 5 s without a server, so a restart was a cold start of
7,000 pages on 40% of the floor. A pause of all servers for 1.5 s made 100 pages fail over 200 times.

## Choice

[The protocol](../../docs/design/protocol.md#losing-all-servers) describes it. Each step was added to those above it, with 700 pages in one cell:

| Step | Audio at 95% from | Main video at 89% from | What was left |
| --- | --- | --- | --- |
| Links stay, seeds dial first, peers pass on the timeline | 20 s | After 22 s | A returning seed had no children in the tracker, and was paid like a leaf. Pages blamed their neighbors. |
| Seeds report their subtree, no admissions meanwhile, no blame for a silent source | 11 s | After 22 s | The seeds took all 400 kB/s that the server could send, so no handshake passed until 15 s. |
| The floor of the downtime | 11 s | 15 s | Relays announced every chunk as delayed. |

Later changes, each alone:

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A relay forgets its upload forecast with the old timeline | Restart, 300 pages | 1,270 new links | At most 75 |
| No backfill on the new timeline | Restart, 300 agents | 3,569 audio rescues, 1.2 of 1.4 MB; 89 new links | At most 75 new links |
| Children that have returned outlast a stale membership | Pause of 7 s, 102 pages | 250 new links | 7 |
| Children outlast their supplier's new session | Pause of 5.5 s, office of 8 | 6 new links | 0 |
| No failover after a silence that the backup shared | Pause of 1.5 s, 100 pages | 200 failovers | 0 |
| A member on TCP gets no directives for 4 s of a move, instead of 1.5 s | Failback of 230 pages | 874 new links | 215 |

With 7,000 pages and a shortened warmup, neither run had a violation. Both miss the target of 99.9% audio from 16 s.

| Version | Seed, warmup | Audio | Main video |
| --- | --- | --- | --- |
| 81f9873 | 101, 45 s | 95% from 11 s, 99.4% at 17 s, 99.9% at 23 s | 48% at 12 s, 9% at 13 s, 99% from 20 s, but 97% at 23 s |
| With no backfill, a seed reserve of 3.5 s once enough members are back, and other changes of the budget | 105, 38 s | 95% from 11 s, 99.4% at 16 s, 100% from 17 s | 93% at 13 s, 1% at 15 s, 99.9% from 19 s |

The missing 5% of audio match the class without UDP, which waits for credit. Video starts and stops again, probably because the floor ends before the credit
counts; that was not traced. The reserve's own gain was not measured, and none shows with 2,100 pages.

## Rejected

| Option | Why |
| --- | --- |
| Relating the timelines by the server's wall clock | It may be wrong by seconds after a power loss, and audio would play late. |
| An unsigned step from the supplier | One relay could replay an old meeting to its subtree. |
| The attendees' word for the downtime | It would raise the budget. |
| The disk's word alone | An old copy of the disk, or a step of the wall clock, shows a downtime that did not happen. The shorter of the two counts. |
| Waiting only for a server that has accepted the TCP connection | A browser does not tell. It keeps its dial and tries another server beside it. |
| No shedding while members return | A region of 1 Mbit/s uplinks then kept a plan that it could not pay, and had 91% audio 10 s after the restart. Shedding stops only while the cell awaits credit. |
| The same wait for a paused primary on UDP | An overdue backup may have lost its answer. An office on a full line had 48% and 92% audio after a failover, in two variants. |
| Withdrawing faults at the return | A wrong guess at the failures in Chromium: the mesh already does it. |

## Open

- A split moves links, because groups follow from addresses and the trees do not. With 1,000 pages it cost up to 19% of a second's main video.
- A failback moves the links that were made between two groups while they shared a cell.
- Servers that resume more than about 0.4 s apart can separate neighbors for a few seconds.
- The failover of a region with one group cost 700 pages 2 s of video, since its backup has no credit. On 1afd69d it cost over 6 s.
