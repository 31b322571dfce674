# Pages at scale

## The problem

Pages had been simulated in few scenarios. With every attendee in a page, and 600 to 1,200 of them in Europe, `home-day` and `firewalled-offices`
met their targets and three scenarios did not. All figures are simulated, one run each, with the checker on and no violation.

| Scenario, at e9e4d23 | Egress | Main | Longest recovery | After the first two fixes below |
| --- | --- | --- | --- | --- |
| `all-browsers`, 1,200 for 25 s | 6.2% | 97.08%, and 89% in large offices | | 6.0%, 100.00% |
| `rescue-storm-browsers`, 600 for 75 s | 3.7% | 98.06% | 8 s | 4.2%, 99.94%, 0 s after its departures and 7 s after its speaker switches |
| `congestion-cascade-browsers`, 600 for 45 s | 5.6% | 99.35% | 8 s | 5.0%, 99.78%, 8 s |

Four smaller cases isolate the causes. The **storm** has 600 pages on the links of `home-day`; a second after a speaker switch its top 2% of uploaders vanish.
The **cascade** throttles the top 1% twice. The **switches** have 500 pages whose top 2% are throttled, and then four switches among speakers 120 ms away. The **office** has 200 pages on one LAN.

## Half of the budget was on the backup server

I expected slow links to be the cause of the storm, and standby links the remedy. The cell's log showed something else: at equal delivery it was allowed
17 MB/s with pages and 32 MB/s with agents. A backup server weighed every client on TCP as one that it would have to feed, and every page is on TCP. A page now says
in its `Ping` whether peers can reach it. The storm's main video rose from 76.4% to 99.1%, and is 99.8% on a second seed; agents have 99.96%.
At 2c57e29, the new seed 101 has 98.1% over the 13 s and a last bad second at 9 s, so the storm is not always within its 5 s.

**Standby links are therefore not built.** Leases bridge a new link's four round trips, and a standby link for each stripe would double the signalling, which is the scarcest
resource before the start.

## A LAN measured SCTP's window

Packet trains over a data channel read 12 Mbit/s at the median on links of 50. The tracker planned an office as homes, then as a LAN, and then ten hops deep.
The receiver now takes the rate of 8 consecutive packets, at some quantile of all such flights in the train:

| Median result in Mbit/s, on a link of | 8 | 20 | 50 |
| --- | --- | --- | --- |
| Whole train | | | 12 |
| Median flight | 7 | 16 | 22 |
| Upper quartile (chosen) | 10 | 32 | 50 |
| Upper sixth | 14 | 50 | 50 |
| Fastest flight | 50 | | 50 |

Jitter compresses some flights, so the fastest one says nothing. A rate that is too high is corrected by the congestion controller, and one that is too low rebuilds the office.

## Associations

With the right rate, a key frame overflowed the backlog limit of a LAN link's one video association.

| The office: video associations, backlog limit | Main | Dropped packets | Associations opened |
| --- | --- | --- | --- |
| One, 12 kB, with the wrong rate | 96.35% | 635 | 7,164 |
| One, 12 kB | 98.92% | 4,014 | 1,285 |
| One, 24 kB | 99.41% | 1,152 | 1,297 |
| One, 64 kB | 99.93% | 93 | 1,285 |
| Two, 24 kB | 100.00% | 7 | 1,722 |

A LAN link now has two, and the limit is 12 kB for each stripe of an association. Three more seeds have 100.00%.

Across the internet, one association for each stripe stays. [data-channels.md](data-channels.md#associations) compares it with one for each link, and
[page-model.md](page-model.md#a-repeatable-comparison) has the reason in Chromium: a p99 delay of 124 ms against 1,101 ms over 40 ms at 0.5% loss. More did not help:

| The switches, seeds 1 and 2 | Egress | Main | Associations opened |
| --- | --- | --- | --- |
| One for each stripe | 15.3%, 11.9% | 98.2%, 99.2% | 16,000 |
| One more on each link | 16.0%, 15.8% | 98.5%, 98.8% | 31,000 |
| A backlog limit of 30 kB | 17.8%, 11.4% | 87.9%, 99.2% | 17,000 |

## Seeds over the WebSocket or a data channel

A data channel to the server would be UDP with SCTP's window, four more round trips and 80 bytes of headers. So I measured its upper bound first: a build whose pages
reach their servers by plain UDP, for seeds, leases, rescues and control, and keep data channels to their neighbors.

| Egress, audio and main | WebSocket | Plain UDP |
| --- | --- | --- |
| The storm | 9.2%, 99.998%, 99.14% | 7.9%, 99.993%, 97.99% |
| The cascade | 6.5%, 99.953%, 99.47% | 5.1%, 99.973%, 99.58% |
| The switches | 16.8%, 99.912%, 95.83% | 14.5%, 99.947%, 97.83% |
| 500 pages of `all-hands` lose their only active server, measured for 12 s | 5.2%, 99.990%, 96.06% | 6.1%, 99.989%, 98.68% |

Seeds differ by more than that: the switches have 95.8% to 99.3% over the WebSocket. Only the failover shows a gain, and agents on UDP had 96.58% in the same case. After
the later work on moves, 1,690 pages in three cells lose their busiest server with 100.000% of audio, 99.93% of main video and no bad second. TCP's stalls do not hurt the seeds enough
for a second transport in every server, so **the seed data channel is not built.** The pages that a server feeds most have no UDP anyway.

## What a page's uplink loses

In the switches, agents need 5.6% egress and pages 12 to 17%. Removing one cost at a time from the model shows why:

| The switches, seed 1 | Egress | Main | Uplink queue at p99 |
| --- | --- | --- | --- |
| The model | 16.8% | 95.8% | 94 ms |
| Acknowledgments of no size | 8.3% | 99.4% | 32 ms |
| A window that ignores losses | 9.1% | 99.3% | 63 ms |
| Both, and UDP to the server | 7.1% | 99.6% | 45 ms |

After its first loss, a window stays under 10 packets and every packet is acknowledged. That takes about 200 kbit/s of each receiver's uplink, a fifth of a DSL line.
A page cannot change either.

| The switches: egress and main | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 15.3%, 98.2% | 11.9%, 99.2% | 10.1%, 99.3% | 11.7%, 98.8% | 13.7%, 97.3% |
| 200 kbit/s less measured uplink | 19.0%, 73.4% | 15.7%, 97.0% | | | |
| The pacer counts acknowledgments | 18.0%, 86.5% | 12.8%, 98.9% | | | |
| 10 ms more predicted lag for each hop | 13.9%, 97.9% | 11.2%, 99.3% | 10.8%, 99.5% | 12.8%, 99.1% | |
| Those two together | 12.9%, 98.9% | 11.5%, 99.3% | 12.0%, 99.5% | 13.0%, 99.3% | 13.8%, 99.1% |

Upload is short there, so booking less of it fails. Shallower trees help. But 10 ms for every hop raised the seeds of `all-hands` in North America from about 0.2% to 1.5% of
delivery, on links that need no help.

Doubling only a page's predicted queueing time, with the pacer's change, gave 11.1% and 99.5% on seed 3, and 15.5% and 98.1% on seed 5. It still left 1.2% of seeds in `all-browsers`,
whose target for the mesh is 2%. **None of these is in the code.** So a switch to a distant speaker can still cost pages 1 to 2% of one second's main video while upload is short, and within
15 s of an event that second counts as its recovery.

## Thousands of waiting pages

Before the start only the floor pays. In one region of 13,000 it went to acknowledgments of packet trains and to links that failed because the budget had dropped a signal. Three changes apply there:

- No page measures its uplink again. Members below their level made upload seem short, although they only waited for their promotion.
- A link for video waits for the tick's budget for admissions, also if it replaces one, and no position is improved without that budget. Audio does not wait.
- A page's failed dial blames nobody if the cell has just dropped a control message.

They were measured only together, and with a hop penalty that was later left out. After 49 s of the warmup, 8,700 pages had all their suppliers instead of 4,700, and all had them before the start at 65 s.
With 3,500 pages the mesh was complete either way, and the first 5 s of main video were 93.7% on time with the changes and 95.9% without, in one run each.

What remains is the start itself. The floor cannot pay for the pages without UDP, which lose about 0.9 s of audio and several seconds of main video. The 3,500 pages also dropped
33,000 packets in the first 5 s, I believe because a conserving link on a LAN had one association for all stripes. A LAN link now gets its three at once. That change was not measured at this size.
