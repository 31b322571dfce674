# A stall is not congestion

The reference scenarios have links that never stall. With a stall of 200 ms twice a minute, the office of 630 in `office-wifi` had 12% to 86% of its main video,
although its line carries 60 copies. Several estimators took a stall for a narrow link, and kept the verdict for a minute.

**Rule.** A verdict on a shared link needs evidence from a share of its users. A node's own stall is no evidence about its link. A limit ends when a probe passes.

All figures are simulated. [Policers](policers-below-video-rate.md) and [audio leases](audio-leases.md) have the other halves.

## The office

The first five rows are prototypes on 1b181d26, with seeds 1 to 3.

| Estimator | Error | Correction | Office's main video, % |
| --- | --- | --- | --- |
| | | None | 12, 86, 16 |
| The site's loss debt | One stalled laptop repeated 57 to 176 requests in a second, and 50 marked the line as full. | A member adds at most its share, so an eighth must lose messages. | Alone: 22, 90, 89 |
| The entry's position | A remote relay added up to 115 ms to every hop in the LAN. | The server supplies an entry for 30 or more. | Alone: 53, 94, 75 |
| A silent supplier | It was replaced after 190 ms, and its link closed before the next one opened. | It is reported after 380 ms, and kept until another delivers. | Alone: 22, 42, 27 |
| | | These three | 94, 95, 95 |
| | | The same as built, seeds 11 and 12 | 94.1, 93.3 |
| The depth | A member inherited the stalls of about six ancestors. | Further entries for a depth of four. | 96.2, 96.6 |
| The trees of a new entry | Its video stayed under its former supplier, up to 11 hops deep. | Video follows the audio's entry. | 97.1, 97.8 |

Ignoring all loss gave 46% and 30 copies, and filtering spurious repeats 38%.

**Each further copy needs a probe.** A depth of four without one cost the narrow office of `narrow_office_departures` a point of audio and six of picture.
So two members receive padding at once for each copy, at most four in a round, and congestion withdraws the proof. One member could not test more than one copy,
since its share of padding is one stream. The same round ends the verdict of congestion, which had lasted a minute. That change was not measured alone.

The loss of an entry on UDP still counts in full while the line is untested: on a narrow line, its video is the only sample. Once probes have passed, it counts as one member's.

## An attendee's own downlink

| Taken for a narrow downlink | Correction | Gain |
| --- | --- | --- |
| The backlog after a stall of the process | Nothing counts for a second, unless stalls come more often than that. Those may be caused by the video, and must still lower the level. | Prototype: `stalls-laptops` 98.6% to 99.0% of main video |
| The server's late audio, while the LAN's supplier is silent | That delay is the site's. Half of an office fell to thumbnails when its relay failed. | 74% to 80% of main video over the next 10 s, ten seeds |
| The backlog of a new supplier on a LAN | It is ignored for a second. Pages had asked for no lost manifest for 450 ms. | With [fewer false policers](policers-below-video-rate.md#false-verdicts): 16 to 6 of 72 runs outside their tests' limits |
| Late chunks from a supplier on the LAN | They lower no level, unless the own link, the processor or the site's link is known to be overloaded. | `policed-udp`: 84, 87, 89% to 87, 89, 91% in the office |

Leasing audio from neighbors for an entry whose TCP connection stalls changed nothing: such an entry has no independent neighbor.
Its connection stalled because the six children of a failed office relay each asked for video. A standby for the relay ended that, in 8 of 8 runs against 4.

## Results

Seeds 201 to 203, which nothing was tuned on.

| Scenario | Figure | Target | 1b181d26 | Now |
| --- | --- | --- | --- | --- |
| `office-wifi` | Office's main video | 96% | 12% to 86% | 97.9, 97.5, 98.6% |
| | Its audio; egress | 99.9%; 5% | | At least 99.96%; at most 3.6% |
| `policed-udp` | Office's main video | 85% | 17% to 46% | 94.9, 86.9, 92.9% |
| | Visitors' | 85% | 2% to 4% | 89.3, 91.7, 91.7% |
| | Homes' | 97% | | At least 99.9% |
| `starved-udp` | Longest audio gap | 3.5 s | 23 to 30 s | 2.4, 2.6, 2.4 s |
| `full-office-relay` | Longest audio gap | 3.5 s | Up to 11.5 s | 0.06, 0.04, 2.6 s |
| | Office's main video | 93% | 63% on its own seed | **89.8, 92.0, 84.8%** |
| `stalls-go-live` | Collateral audio loss from 10 s on | 1% | 32% | 0.02, **2.9**, 0.10% |
| `stalls-laptops`, two seeds | Main video | 99.2% | 98.7% on the first | **97.5, 99.1%** |
| | Collateral audio loss | 0.002% | 0.031% on the first | **0.031, 0.025%** |
| `stalls-cluster`, one seed | Main video | 95% | 88.5% | **87.4%** |

Real congestion, at reduced scale, on seeds 21 and 22:

| Scenario | Figure | 1b181d26 | Now |
| --- | --- | --- | --- |
| `deep-cascade`, 300 | Picture; audio | 81, 80%; 99.4, 99.0% | 90, 90%; 99.7, 99.7% |
| `congestion-cascade-browsers`, 390 | Main video | 99.50, 99.57% | 99.58, 99.47% |
| `not-a-lan-browsers`, 300 | Main video; audio | 94.7, 93.7%; 100, 99.998% | 94.6, 93.9%; 99.97, 99.998% |
| `locked-offices`, 480 | Main video | 100, 100% | 99.63, 99.98% |

The two worse figures are single events: one page on 900 kbit/s had a gap of 3.4 s, and a part of the campus lost video for 3 s. Neither was traced. A healthy campus of 240 does have about
two false verdicts of a policed path each second. Each paces one member until its next probe passes. Requiring 8 lost packets instead of 4 would remove 61% of them, and a third of the true ones; it was not tried.

## With the allocator and the [later corrections](large-lan-trees.md)

Seeds 501 to 503, which nothing was tuned on. `stalls-cluster` ran before two of those corrections were restricted.

| Scenario | Figure | Target | Result |
| --- | --- | --- | --- |
| `office-wifi` | Office's main video | 96% | **95.4**, 98.1, 97.9% |
| | Audio; egress | 99.9%; 5% | At least 99.97%; at most 3.8% |
| `policed-udp` | Main video of the office; visitors; homes | 85%; 85%; 97% | At least 90.2%; 91.6%; 99.99% |
| `starved-udp` | Longest audio gap | 3.5 s | 2.6, 2.4, 2.4 s |
| `full-office-relay` | Office's main video; longest audio gap | 93%; 3.5 s | 95.9, 98.9, 96.0%; at most 1.1 s |
| `stalls-go-live` | Collateral audio loss from 10 s on | 1% | At most 0.1% in each second |
| `stalls-laptops` | Main video | 99.2% | **99.11, 99.16, 99.02%**; the prototype had 99.0% |
| | Collateral audio loss | 0.002% | **0.006, 0.039, 0.020%** |
| `stalls-cluster` | Main video | 95% | **91.9**, 99.5, 97.1%; the prototype's mean was 93.3% |

The missed run of `stalls-cluster` has 44% to 73% in its first three seconds of video and 98% later. That of `office-wifi` loses video for 7 s after the pause of 4% of its members.
In the two runs of `stalls-laptops` that were examined, nearly all collateral loss is in the second after Go live, in one of them mostly on TCP.
Its main video is at the bound of waiting for a key frame: 0.45% is lost in the stalls and 0.5% after them. The store keeps a chunk for 880 ms, so most stalls leave nothing to decode.

Real congestion, at reduced scale on seeds 401 to 403, with all of those corrections and the [corrected model of SCTP](page-model.md), which 1b181d26 ran without:

| Scenario | Figure | 1b181d26 | Then |
| --- | --- | --- | --- |
| `deep-cascade` | Picture; audio | 79 to 81%; 99.0 to 99.5% | 89 to 91%; 99.8 to 99.9% |
| `congestion-cascade-browsers` | Main video | 99.47, 99.59, 99.13% | **99.17**, 99.71, **98.51%** |
| `not-a-lan-browsers` | Main video | 94.8, 94.5, 93.7% | **92.0**, 94.7, **93.0%** |
| `locked-offices` | Main video | 100, 100, 99.96% | **99.89, 99.99**, 99.98% |

**In Chromium.** Six pages ran for two minutes on a busy machine, while a random relay was frozen 24 times for 0.3 to 1.5 s. The others kept 100.0% of their audio and 99.8% of their main video,
and the frozen page had main video after 0.9 to 2.3 s. Ten more freezes among four pages took up to 2.9 s. The test was not run against a planted bug.

## What limits the rest

This describes the code before the allocator.

**Go live.** `stalls-cluster` has 25% of its main video in the first two seconds, and 97.4% from 9 s on. In the worse run of `stalls-laptops`, one cell steps down to thumbnails at Go live for 3 s,
and from 8 s on the run has 99.1% and a collateral loss of 0.0005%. Both wait for credit, and no estimator of a link is involved.

**A page's own stall.** 15% of the pages stop for 3% of the time, and then wait for a key frame. That is the other 0.9% of `stalls-laptops`. Removing it needs the missed chunks fetched and decoded without being shown.

**`full-office-relay`.** The relay supplies about 200 of 300 pages. The others hang below a dozen agents on Wi-Fi, in chains up to nine hops deep, whose uplinks lose packets at key frames.
The prototype had 93% to 95% on the scenario's own seed; the code that was closest to it had 89, 84 and 94% on three others. The remedy for an operator is a second relay.

**An office of 4,200** (`office-4200`) [has since been fixed](site-rescues.md). It failed: 25% of the main video and 97.5% of the audio in the 20 s after Go live. One of 1,400 in a single cell has 97.4%.
Two cells had 1,900 members each, and at Go live their allowance fell to little more than one copy. So the tracker merged about 15 entries into one, by hanging whole subtrees below leaves.
A tenth to three quarters of the members were then over ten hops deep, where a balanced tree needs seven. Their video was late and earned no credit, so further entries came only after 4 s, and 83% of the video after 13 s.
A pause of 4% of the members then took nearly all of it again; that was not traced.
Refusing further copies of the audio alone while the server is busy did not help: the trees were as deep, and one cell's site split. That run was stopped early.
The next steps are to rebalance a merged subtree instead of attaching it whole, and to rank a large site's further entries as the seeds that they are.
With joins at 400 a second, an earlier build also marked one cell's site as congested during the start, which is what the probes now end.

**Three in ten without UDP** (`no-udp`, 600). [The cap limits it](region-without-udp.md). Main video for them would be 35% egress. The others keep 100% of their audio and main video, and they get 99.8% of the picture, 78% of the thumbnails
and 3% of main video, at 17.5% egress. Their audio is 98.4%; in the run that was examined, all of the loss was in the first second after Go live. By arithmetic, the whole cap would buy main video for a third of them. The plan leaves that for key frames and rescues.
