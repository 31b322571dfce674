# The trees of a large LAN

An office of 4,200 had a quarter of its main video after Go live (n-office11), and the pages that a full office relay could not supply lost a tenth of theirs.
The guess was that merged subtrees needed rebalancing. A dump of each site's depths, and of each event that the tracker took for a loss, showed other causes.

All figures are simulated, one run each, with the allocator as it was before it became the default. **Office** is `office-4200 --scale 0.45`: 1,890 members in two cells, for 16 s from Go live.

**State.** Two of the corrections below seemed to make [a narrow office](#what-a-narrow-office-needed) collapse. One now acts only on links that are not congested, and the other only on proven ones.
[The later entry](site-rescues.md) has the true cause of that collapse, and the office at full size.

## A first transmission counts as a loss

A cell's tick queues directives and then resends the overdue ones. A new directive had the send time of its predecessor, so it was "resent" before it was ever sent, and each resend counts as a loss on the site's link.
Only members on UDP count, so the 12% of agents in the office gave 1,551 false losses during its joins. When a cell adopted a group, 150 came in one tick and marked a line of 1 Gbit/s as full.
That verdict forbids further copies and most moves, and it lasted over 20 s. The release has the same error, and so has today's code.

| Office | Main video, % |
| --- | --- |
| Before | 65.2 |
| A directive is overdue only after it was sent | 91.0 |

Only sent directives count now, unless the site is already congested.

## Video took other paths than the audio

Only the audio's tree is kept shallow, and video was meant to follow it. In a burst of joins, a third of the members had their video from somebody else, up to 13 hops deep, and 15 s passed until the trees were alike.

| Why it did not follow | Correction |
| --- | --- |
| The supplier of the audio was still at a lower level. | The stripe is pulled through it, if its downlink accepts that. |
| That supplier had the upload for audio only. | The audio moves to one that can carry both, and prefers such a one from the start. |
| The audio had a copy of its own, and the video hung below leaves of another tree. | Not kept: that video got a copy beyond seven hops. |

The first two together took 840 members from 92.1% to 96.9% of their main video in the 10 s after Go live, and `office-wifi` from 97.7% to 98.2%. With the third the 840 had 89.0%, through one second after the pause of three relays,
and the office 87.7%. Single runs of this size differ by several points, so the depths are the better evidence: the trees were alike within 6 s of the joins.

**A first version overflowed the stack.** It placed the supplier's stripe by the general search, which could return to the member. The pull now only climbs the audio's tree.

## Copies were merged while probes could not pass

Before Go live, the floor cannot pay for the probes of a large office. Each refusal counted as a failed probe and doubled the interval, so the proof came 16 s after Go live.
Meanwhile the tracker merged 12 unproven entries into 5, since a depth of seven was allowed.

- A round that the budget did not pay for is repeated once the cell has credit. Repeating it every 3 s regardless also worked, but spends the floor just before Go live.
- A copy that already enters stays while it keeps its subtree within four hops, unless the link is congested or the server busy. A new one still needs a proof.

## Agents beside a full office relay

Without mDNS, a dozen agents on Wi-Fi of 32 Mbit/s supply the pages for which the relay has no room. Half of them reported 50 Mbit/s, got nine children, and lost packets at each key frame.

| Cause of the overestimate | Correction |
| --- | --- |
| An agent below a page measured over a data channel, whose [short flights](sites-of-pages.md#not-kept-a-better-measure-of-the-lans-rate) jitter compresses. | It displaces a page below the relay, and measures over UDP where it can. |
| An unmeasured agent got the site's last rate, which was a page's. | It gets at most the default. |
| A rate under eight copies is measured again every 8 s, so the luckiest train stayed. | A rise by less than a factor of three counts half. |

| `full-office-relay`, seeds 201 to 203 | Office's main video, % |
| --- | --- |
| Before, with the earlier policy | 89.8, 92.0, 84.8 |
| The allocator and all but the last correction | 97.3, 95.5, 91.7 |
| All | 96.1, 95.8, 94.7; seed 204: 93.3 |

Egress rises by two points, to about 7.5%, since the server feeds the pages that the agents no longer take. Raising the relay's utilization from 0.6 would avoid that, and was not tried: it lengthens each key frame's queue.
The pages' own estimate stays too high on Wi-Fi. A true one would make the tracker plan such an office as homes, since 30% of it is under two copies.

## One failed dial separated a working office

In `not-a-lan-browsers`, a shop of nine on 3.8 Mbit/s sometimes lost its video for good. In two traced cases one dial failed within 8 s of the joins, before any link between its pages was 4 s old, and the tracker concluded that mDNS was filtered.
All nine then drew a copy. Where a subnet has had no agent, a measured round trip now proves that pages pair.

That is only one of the causes. With 19 such shops in a region, their mean main video was:

| Seeds | 1b181d26 | Before these changes | With all of them |
| --- | --- | --- | --- |
| 1 to 10 | 97.8% | Not run | 94.5% |
| 11 to 20 | 96.0% | 94.9%, and 94.7% with the earlier policy | 94.9% |

A run loses about ten points when two shops fall, so each mean is uncertain by about 1.5. **The shops remain worse than on the release,** and the change that did that was not found.
In a third traced case the entry was replaced, two members fell to audio, and their failed dials brought further copies.

## What a narrow office needed

With all corrections, the office had 96.9% of its main video. But 900 agents on 4 Mbit/s, whose 36 busiest relays leave, collapsed far more often. The suite did not show that at first, since its one seed passed.

| Audio in the 7 or 10 s after the departure, seeds 8, 10 and 12 | % |
| --- | --- |
| Before | 98, 92, 90 |
| All corrections | 52, 39, 56 |
| Without the one for directives | 64, 91, 60 |
| Without the alignment of video | 68, 86, 96 |
| Neither acts once the site is congested | 42, 66, 98 |
| Without both | 97, 88, 86 |

On a full link, audio gets up to six entries and video one. Video that follows the audio then forms a chain through those entries' subtrees, over 13 hops deep, and a congested site moves nothing.
It is late, so members lower their level and shed it, and each child's fault costs directives: 4,000 a second, or three times the line. Ignoring those faults while the link loses messages did not help.
The false losses seem to protect such an office, by marking it as congested while it joins. That was not traced.

So the correction for directives is reverted, and video is held to the audio's tree only on a proven link. The narrow office then runs exactly as without both, and the large one has 88.2%.
**Next:** give a congested site's video one shallow tree of its own, and pace the first transmissions of its directives. Then apply the patch, and judge on ten seeds: before any of this, one seed in seven collapsed too.

## At full size

`office-4200`, seed 301, with all corrections, had 80% to 98% of its main video in each second up to the pause of 4% of the members, and 70% over the 20 s. It has not run on the code as committed.
After that pause the servers sent 130 MB/s for two seconds, which is the office's whole line. Over the run, rescues were half of the egress. Main video fell to 4%, and was 63% five seconds later.
Nothing bounds the sum of a site's rescues before its link loses messages, and three cells share that link.

## The egress of the main job

Its rise by a quarter of a point is not due to further copies. In `all-browsers` (Oceania, 600, seed 301), copies into a site are 1.09 on 1b181d26 and on later code.
The office's own egress went from 0.2% to 1.0%, because the server now supplies each entry for 30 or more. That rule was worth the most in `office-wifi`.

It also had a second cost: one departure makes a wired office of 200 five hops deep, and it then took a second copy for good. Both rules now apply only to a LAN that needs them.
The table has the egress and the main video in %, on seeds 1 and 2, with speakers 110 to 125 ms away. **Wired** is the main job's office of 200 with twice its churn. **Wi-Fi** is `office-wifi` with 300 members at 1.2 Mbit/s.

| The server supplies a LAN | Wired: egress | Its main video | Wi-Fi: egress | Its main video |
| --- | --- | --- | --- | --- |
| Of 30 or more | 1.49, 0.97 | 100, 100 | 3.87, 2.99 | 99.64, 99.55 |
| That is over four hops deep, or has two entries | 1.36 | 100 | | |
| That fills half a tree of four hops | 0.21, 0.19 | 99.99, 99.99 | 3.17, 2.31 | **97.72**, 99.30 |
| That no such tree holds, or whose members stall often (chosen) | 0.21 | 99.99 | 3.29, 2.75 | 99.71, 99.59 |

The depth alone is no evidence, and neither is the size. The cell sees stalls without a new message, since a member whose supply stops asks it for all further manifests.
Counting every request for manifests brought the wired office to three quarters of the threshold, through lost packets; the open-ended ones leave it at zero. A member's own stalls do not depend on the tree, so the verdict does not oscillate.
