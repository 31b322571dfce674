# Pulling ahead, and who decides the topology

All figures are simulated, one run each, unless they say otherwise. Most come from one region at a small
scale, so differences under about one point of main video are noise.

## Problem

Per-chunk pull costs a map interval and three one-way trips per hop. [baseline.md](baseline.md) has its
figures on sockets: at scale 0.01, `all-hands` spends 24.9% egress for 11.9% of main video on time.

## Making the baseline fair

`all-hands`, scale 0.01. Picture on time had to reach 95%.

| Step | Egress | Main | Picture |
| --- | --- | --- | --- |
| The first 10% of joiners are seeds, 8 random neighbors (120 s) | 39.8% | 9.9% | 69.4% |
| Seeds are strong members, only with budget for a whole copy (40 s) | 37.8% | 19.3% | 51.7% |
| The fallback picture has its own fair share (40 s) | 39.7% | 17.5% | 53.0% |
| Seeds in every site, admitted at the picture level; maps advertise the newest manifest instead of the last contiguous one (30 s) | 28.5% | 10.5% | 98.7% |

The first two guesses were wrong. Audio rescues were taking half of the budget: one lost manifest at a
supplier hid all later ones from its map until the deadline. The two changes of the last row were not
measured apart.

## Decisions

**Audio travels inside the manifest.** The alternative was a signature on every frame, with Merkle proofs
in the chunks. It removes the wait for a manifest, but by calculation costs 140 signature checks a second
instead of 50, and about 8% more upload. It was not built.

**Manifests cover intervals of a shared region time**, and chunks keep the speaker's names. So any server
can sign, rescue or take over a cell. Naming chunks by manifest number would save 1% of upload, but an
attendee with suppliers from two signers could verify nothing.

**The tracker plans the trees.** A distributed search was not built. The tracker already knows every NAT
type, site and uplink; a tree cannot loop; and a lease from the server bridges the time until it answers.
First run against the baseline's 59.9% egress and 4.1% main on `home-day`: 4.5% and 97.0% (North America,
scale 0.05), and 5.0% and 99.99% after the fixes below.

**Loss is repaired by packet counter.** A gap in a link's counter shows a loss at the next packet, whereas
an overdue chunk cannot be told from a key frame's backlog.

## Collapses

Each of these was stable: the meeting never recovered by itself.

| Seen | Cause | Fix | After |
| --- | --- | --- | --- |
| 51% audio, 28% main (`all-hands`, Europe, 0.05) | Joiners leased audio from the server and emptied the bucket. Seeds were dropped, so everybody asked for audio. Refusals and reconnections took the rest. | No lease at the join; control and audio seeds above other audio; doubling retry hints; a new member waits up to 1.1 s for a relay. | 100% audio, 99.8% main |
| 3% audio at 433 joins a second | Directives took 94% of the floor. | Joins are paced by the budget. | 67% audio, 31% main: not enough |
| The same | The plan assumed delivery that had not started. The bucket dropped part of every stripe, so no video was decodable and the budget never grew. | Thumbnail seeds above main seeds; the plan subtracts control; faults from a starved subtree are ignored. | 100% audio, 98.9% main, 15 s after the start |
| 78% audio, no picture (`few-agents`) | The audio of 30% server-fed attendees costs more than audio alone earns, and it outranked the video seeds. | Seeds that feed 6 or more are admitted up to 40% of the allowance, and sent before single attendees' audio. | 100% audio, 100% picture, 16.8% egress |
| The tracker never returned, and grew to 119 GB (`starved-region`) | A node evicted one of lower rank, which was meant to end every chain. But ranks and server values depend on weights and quotas, which the chain itself changes. | A node displaces others once per call. `TestEveryMemberHasPathUnderChurnAndScarcity` hangs without the fix. | 99.996% audio, 95.8% picture |
| 1.6% audio (`starved-region`, India at full size) | Every audio relay became a seed, since the server never refuses audio. With weak uplinks their cost passed the budget. | The audio and picture trees deepen as their seeds crowd the budget. | 99.999% audio at scale 0.3, but **1.0% at full size**: the small run's arrivals had ended in time |
| The same | Members kept joining while delivery was too low to fund their trees. | Joins behind a NAT are deferred while those seeds take over 22% of the allowance, or funding seeds are being dropped. | 100% audio, 99.4% picture, 72.8% thumbnails, 17.8% egress |

The wrong guess behind the first four: that strict audio priority is always the safe order. The budget is
a feedback loop, and the bytes that raise it must come first.

## Failover

`server-faults`, North America at scale 0.05, two seeds: a kill cost 17% and 15% of that second's audio.
With a failed server's audio seeds first at the backup, an immediate report and failover after 500 ms
instead of 700, it costs 2.1% and 0.9%. The three were not measured apart. Main video still takes 4 to 5 s.

A backup that had lent its floor demoted the members that it took over. In the socket test's scenario,
simulated on six seeds, attendees without UDP had 39% to 56% of their picture; with 3 s without demotions
after a takeover, 62% to 76%.

## Rescue priority

Only full-size runs have several cells per server. There one cell granted video while another refused
audio: up to 24,250 violations per region. The cells now tell each other. The campaign then found a
packet whose video lease spent the budget before its audio request; audio requests are now answered first.

Four of 5,000 trials still report `rescue_priority`. In each, the video is a leased chunk to an attendee on
TCP. In the two whose server logs were read, no video was granted in the 100 ms: the checker times a chunk
when it leaves the TCP queue, not when it is granted. The checker is unchanged, so they still fail.

## Trade-offs

`rescue-storm`, East Asia at scale 0.08, the first 30 s, with the farthest speaker: the hardest case for
key frames. The first group ran with a quality governor that counted a late frame as lost. It demoted
attendees for late key frames, so compare the late column there, not main.

| Setting | Egress | Main | Late |
| --- | --- | --- | --- |
| Margin 50 ms, lag target 110 ms, 4 + 2 stripes, fan-out 24 | 7.44% | 87.8% | 2.55% |
| Rescue margin 90 ms | 8.77% | 94.7% | 3.04% |
| Rescue margin 25 ms | 6.10% | 94.0% | 2.03% |
| Lag target 80 ms | 11.37% | 97.4% | 1.66% |
| 8 + 4 stripes | 8.12% | 92.5% | 2.33% |
| Fan-out 12 | 8.72% | 95.2% | 1.92% |

An earlier rescue costs more and is not less late: the tail of a key frame is queued, not lost, and
everybody asks for it at once. More stripes gain nothing. The margin became 30 ms.

| With the governor fixed, margin 30 ms | Egress | Audio | Main | Late | Upload |
| --- | --- | --- | --- | --- | --- |
| Supply headroom 1.2, second audio for relays | 5.96% | 99.995% | 97.9% | 1.94% | 1.21 |
| Lag target 95 ms | 8.46% | 99.999% | 95.4% | 3.55% | 1.22 |
| Headroom 1.0 | 7.79% | 99.999% | 98.1% | 1.11% | 1.17 |
| Headroom 1.0, lag target 95 ms | 7.80% | 99.998% | 98.7% | 0.84% | 1.15 |
| Second audio always | 7.70% | 99.998% | 95.4% | 4.43% | 1.33 |
| Second audio on standby | 7.36% | 99.985% | 96.2% | 3.50% | 1.22 |

A lower headroom books each uplink less, so key frames drain faster, but leaves some attendees on the
server. The default is 1.1, between the two. A second audio supplier for relays gives most of the gain of
"always" without its upload.

## Not tried

Booking main stripes at a higher cost than thumbnails; choosing suppliers by distance;
and the gain of availability maps by themselves. Parity is in [mesh-parity.md](mesh-parity.md), and the later work
on recovery in [recovery.md](recovery.md).
