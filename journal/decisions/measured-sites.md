# A subnet is a hint

## The problem

The tracker took every subnet for a LAN, and took the uplink measured against the server for the rate on that LAN. In `not-a-lan`
(1,200 attendees) shops had 0.4% of their main video: behind a 2 Mbit/s line a member was allowed 0.6 Mbit/s on a 40 Mbit/s LAN. The
VPN had 84.8%, with hops of 32 ms planned as 10 ms.

All figures are from the simulator. Other parts of the relay changed during this work, so only rows of one table are comparable.

## Measuring

The round trip to the server cannot tell a VPN from a distant office. So a member reports its least handshake round trip within the
site, and its rate there from packet trains to a neighbor.

| Option | Verdict |
| --- | --- |
| One placement for all sites, with measured lags | Not built. The LAN's greedy search spreads a weak uplink over all stripes, so the trees get a fan-out under 2. |
| A verdict per member | Not built. A round trip belongs to two members, and a newcomer has none. |
| A verdict per site, by two thirds; a slow site reuses the relay quotas of homes | Chosen. |

With 600 attendees, shops and the VPN then had 100% of their main video. The lag limit within a meshed site decides its copies:

| Limit | Copies into a VPN of 270 | Its egress | Main |
| --- | --- | --- | --- |
| `mesh.lag_target` | 14.9 | 2.66% | 100% |
| 1.6 times that, chosen | 1.7 | 0.47% | 100% |

`field-offices` at scale 0.1 went from 1.75 copies and 98.9% main video in its offices to 1.04 and 99.9%.

At full size, on five new seeds of `not-a-lan`, shops have at least 99.96% of their main video at 1.02 copies, and the VPN 99.99% at 4.7
to 6.3 copies. Egress is under 0.8%, with no violation. `field-offices` has 9.1% egress and 99.07% main video, 99.34% in its offices.

## The site's link is shared

Random workloads found that the link is filled by everything that each member does once. The numbers are their seeds.

| Cause | Change | Effect |
| --- | --- | --- |
| All 320 members sent packet trains over a 4.6 Mbit/s uplink, and repeated them while upload seemed short | Only up to four members measure it | 8: main 12.6% to 99.6% |
| The uplink was divided by the number of members, so no part was large enough for a relay | The same four share it | Not measured alone |
| Offices with public addresses were no sites | A public prefix is a subnet | 59, with the two changes above: main 27% to 97%, copies 9.0 to 1.06 |
| A site's copy counted as a seed that funds the budget, but not against the share of such seeds, so it displaced other sites' audio | It counts | 15: audio 20% to 93% |
| A member that joined after one probe reply took its symmetric NAT for a cone, and failed three dials | A subnet shares what one member knows | 326, with the next change: audio 58% to 90% |
| Lost answers made every member ping ten times a second, and fail over | Manifests over the LAN show that the server works | 155: audio 33% to 50% |
| Members without a supplier all leased audio | They back off while that does not help | 328: audio 68% to 71%; one of nine offices still never recovered |
| A member had up to seven suppliers, at two directives each | One supplier for all stripes | 328: audio 71% to 78%, and all offices recover. 800 members on 25 Mbit/s: main 98.3% to 100% |

Seven suppliers gave a fan-out of 15 instead of 5, and I expected the deeper tree to be late behind a 150 ms backbone. It was not.

## What still fails

Of the 141 workloads among seeds 1 to 500 with up to 1,500 attendees and at least 30% of them in offices, 47 passed at first and 90
later, with other changes of that time. Of 69 such workloads with new seeds and up to 700 attendees, 40 pass.

Workload 328 has nine firewalled offices of 95 on 7.4 Mbit/s, and cuts every laptop's uplink to 125 kbit/s for 8 s. The recovery in
the table was one seed's luck: on three later runs, two or three offices stayed congested. Suspending leases of video, and keeping the
backoff across a reconnect, changed nothing there. A count of requests by state showed the cause. The tracker gives audio from the
server to members whose neighbors have stopped reporting, and they asked again for what was already queued in their TCP
connections. Without those requests, audio at the end is 100%, 99.8% and 77% instead of 65%, 71% and 55%. So it can still stick. A
bound in the tracker on the copies that enter one site would be the next step.

Workload 155 puts 1,633 attendees behind 8.6 Mbit/s down and 5.2 up, and 544 of them join in one second. It has about half of its
audio. Handshakes, reports and directives alone fill that line. The next step would be for the first member to carry its site's
reports, or for a cell to pace its directives per site.

Many small sites that only servers can feed start slowly or not at all. A site of 8 costs 41 kB/s with audio and the picture and earns
38, and costs 262 with all video and earns 351. So the budget grows only if whole sites get all video before more get audio.
