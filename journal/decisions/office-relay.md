# The office relay, and one entry for a LAN

## Problem

Without mDNS, pages reach only agents. `all-browsers-no-mdns` had 79.9% of its main video, with 29 copies into a site.

## Choice

- **A role in the token.** A flag in `Join` would let any attendee hide from the reports and claim its office's root. A relay's token is signed for no meeting,
  and the relay appends the name of the one that it joins. Cells then refuse its machine in the next meeting as they do an attendee's, so no state
  crosses meetings and a joined relay need not poll. An exchange for a token of each meeting would need a signing key on every server.
- **It plays at the audio level.** The tracker already gives a member a stripe while it has children for it. An idle relay costs audio only.
- **A declared rate.** Packet trains resolve at most 50 Mbit/s, which is 13 pages.
- **A star only without mDNS.** Where pages pair, it has 15 children like any member, so that its loss needs 15 dials and not 200.

## Numbers

Simulated, one run each. `all-browsers-relays` in Oceania at 800 attendees, seed 301: egress 6.94%, audio 99.999%, main 99.96%, and 100% of main video in the offices.

The table has main video over 10 s for 40 pages without mDNS or outside UDP, whose relay is killed. Audio was 100% in every row.

| | Second relay | Restart after 300 ms |
| --- | --- | --- |
| As any other member | 28% | 19% |
| No rescues of video, and a wait for the restart | 92% | 21% |
| A quarter of its children must report it | 92% | 45% |
| No report of starving counts in its first 3 s | | over 70% |

The 40 pages' rescues filled the line, and the next relay took that for a narrow downlink. Two reports then suspended the new relay.
Behind a cone NAT the pages pair through the router, so the first version of that test passed without the relay.

## One entry

Each stripe was placed by itself, and an exporter replaced its site's entry. Exporters were the first in the list of members, into which a departure moves the
newest leaf. Stripes so entered deep in the tree of audio, and waited there for their manifests. Video now follows the member's supplier of audio, even while that is
itself being placed, and exporters are those nearest to the entry.

900 pages of which a quarter leave and a server is killed, one seed: offices went from 99.75% of audio and 97.8% of main video to 99.98% and 99.7%, and egress from
8.19% to 8.25%. `wifi-everywhere` at 1,200, one seed without a fault: offices went from 99.95% to 99.80% of main video, and egress from 8.26% to 7.83%.

## A line too narrow for one copy

Ten pages on 1.5 Mbit/s had no picture and 96.7% of their audio: the relay shed main video, and each page then avoided it and drew a copy. They now take at
most the relay's level and stay with it. The limit alone, applied only to its present children, gave 1% to 14% of the picture.

## Not kept: the site's median rate

The tracker sent pages the median of their site's trains, in flights of 24. On a campus of 500 that loses 3% of its top uploaders, one seed, main video went
from 98.3% to 98.6% and egress from 2.5% to 1.8%. That did not justify two more fields on the wire. Without it, 700 with 10% of churn a minute have 99.9%.

## Open: deep video on a large campus

In `locked-offices` with a warmup of 30 s, seed 302, the campus missed about 5% of its main video. Members with a copy of audio from the server took each stripe of
video from another neighbor, up to 16 hops deep, and nothing moves a node that is already too deep. Adding a copy at each visit broke
`TestLANStaysShallowWhileItsRelaysLeave`, and a test of the tracker alone did not reproduce the depth.

## Two slow laptops

In 1 of 20 runs of the browser test under load, both pages kept their video from the server for 90 s. The probable cause, which was not traced: their queues lowered the
relay's rate to what they received. A queue now counts only from a twentieth of the declared rate on.

## A site's only relay stays while its video starves

In `all-browsers-relays` (Oceania, scale 0.4, seeds 53 and 54), about 50 pages reported starved thumbnails, and the tracker suspended their relay although
without mDNS nobody could take over. The office played 0.6% and 4.2% of its main video. Starved video now suspends a relay only if the reporter can pair with
another member, and both seeds play 100%. Why the thumbnails starve is unknown. `TestOnlyOfficeRelayKeepsItsPagesWhenItsVideoStarves` covers it.

## A stall during the first dials (n-office9)

A page's first dial to a stalled relay timed out. The tracker took that for a network without a LAN and split the site, and probes merged it again only after their backoff:
9 s after a stall of 2 s or 12 s, in 3 of 20 simulated timings. A dial now shows nothing about the network if the relay was silent or joined during it, and all 20 are back at one copy within 5 s.
With Chromium, a relay was stopped for over 4 s while two pages joined, and in 6 of 6 trials both drew from it within 4.4 s of its return, of which the check took 4 s.
Whether the stall preceded the first page's dial was not recorded. The test is `TestPagesReturnToAnOfficeRelayThatStalledDuringTheirFirstDials`.

## Not kept: a failover allowance for a pending supplier

d35d47d6 let a supplier that had granted nothing delay a failover for 600 ms, because `TestLossOfAnOfficeRelayCostsUnder3SecondsOfVideoAndNoAudio` had 99.97% of its audio.
A trace of that run shows no failover and no suspected server. For 400 ms after the relay's loss the traffic to its 40 pages filled the link, which dropped 61 packets.
The allowance only changed that run's timing. With and without it, the same 50 of the test's 54 runs on the seeds 1 to 9 pass, so it is removed.

**Open.** Of the other four, two without outside UDP lose 0.03% of their audio (seeds 2 and 7), and one restart has 3.04 copies (seed 6). On seed 5, about ten links to the restarted relay
closed just after they opened, through [a fault of the model](../bugs/n-office10-stale-packets-in-the-page-model.md) that is now fixed. Their reports suspended the relay, and the office had 26% of its main video over 10 s.
