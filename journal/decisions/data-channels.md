# Links to pages

## The problem

Four attendees in five had to install an agent. A page has no UDP socket, so only a server could feed it, and the cap pays for
a fifth of the audience at most. The goal was to run the unchanged attendee core in a worker and to give it links to its neighbors.

Unless noted, the figures are from the simulator with 30 s measured, one run each. `all-browsers` at scale 0.025 has 1,002 attendees.
The **storm** is one region of 400 on the links of `home-day`, joined within 10 s, whose top 3% of uploaders vanish; it is measured
for 20 s. Other changes to admission and sites landed between the steps, so only figures within one table row or one seed are comparable.

## The interface

`peerlink.Session` has six methods, and `mesh.Dialer` two. The mesh knows one more thing of a data channel: its dial may take 1.1 s longer.
A NACK names packet counters, so each association numbers its own packets and the counter's top byte is the association.
One counter for the link would turn every overtaking into a NACK.

## Who offers

My first design let both ends create an offer and gave each the other's as the answer, so that neither waited before gathering.
It worked at once and passed every test. A packet capture showed that Chromium 156 needs 250 ms for the conflict of ICE roles: both ends
answered four rounds of checks with an error, 60 ms apart.

| Two pages on one machine | First check to open channel |
| --- | --- |
| Both offer | 250 to 260 ms |
| The supplier answers, with a candidate pool that starts at its ticket | 30 ms |

## Associations

| Associations of a link | `all-browsers`, seed 28: egress, audio, main | Storm, seeds 11 and 12: main |
| --- | --- | --- |
| One | 7.75%, 99.994%, 97.60% | 81.1%, 90.9% |
| One per stripe, and at most two on a LAN (chosen) | 7.21%, 100.000%, 99.59% | 84.8%, 89.6% |

Video takes the associations in turn and is not tied to its stripe. The sender then needs no stripe, and a repair avoids the association
that has just lost a packet and still has a backlog. In the storm the difference is noise, since upload is the limit there.

## Seeds

Seeds take their stripes over the WebSocket. [pages-at-scale.md](pages-at-scale.md) compares that with UDP, and has the later work. The case for a data channel was the failover:
with the busiest server killed under 400 attendees, the worst page lost 260 ms of audio and the meeting 6.9% of its main video, against
nothing and 1.5% with agents. Its timeline shows two seconds with little video.

## What a page does not know

| Step, on `all-browsers` with seed 28 | Egress | Main | Main of the mobile class |
| --- | --- | --- | --- |
| Every page with UDP counts as a cone NAT | 10.08% | 88.96% | 25% |
| Members behind symmetric NATs probe for open pages | 7.79% | 98.97% | 98.5% |
| Repeated packet trains, and the fix of the ignored join | 6.98% | 99.55% | 99.9% |
| Agents, for comparison | 6.90% | 99.99% | 99.9% |

- **Open pages.** Comparing the local with the public port would have worked in the simulator, whose NATs change ports. Most real NATs keep
  them, so I rejected it. A probe tests what matters.
- **The uplink.** Trains over TCP showed 7 to 11 Mbit/s on links of 20, because the second train already waits for the window. They are now repeated
  while the result rises by a tenth; in the storm, links of 20 then measure up to 19. The browser driver sends each full packet as a message of its own, or a train would arrive at once.
- **An ignored join.** One page in 80 never got a directive. Its second STUN answer had made it join again within 50 ms, which the cell
  ignored and then confirmed. An agent could have met the same fault.
- **A change of network** left a page with its old STUN result, which the cell took for blocked UDP: 61% egress for the class, now under 20%.
- **A reverse proxy** hid every page's address, so none shared. `trust_forwarded_for` fixes that. Trusting the page's own STUN result would let
  it aim its neighbors' checks at any host and choose its row of the subnet map.
- **500 peer connections.** Of 1,300 opened and closed in turn, all from the 500th on failed: the main thread allocates too little for a
  collection. An untouched buffer of 128 MB after every 50 starts one, and 1,000 then succeed.
- **A wrong test.** Chromium's flag for a fake permission prompt reveals the LAN address, so the first browser test never used mDNS.

## What did not help

In the storm, agents keep 100% of their main video and pages 81 to 95%. New links take several round trips, the leases that bridge them
spend the budget, and members are demoted for 3 to 12 s. Audio stays above 99.97%.
`rescue-storm` with 400 pages in Europe, for 85 s, has 100.000% of its audio and 98.92% of its main video, and takes 8 s to recover from its second departure.

| Storm, main video with seeds 11, 12 and 13 | |
| --- | --- |
| As shipped then | 91.6%, 94.7%, 86.9% |
| No lease for a new stripe while its link opens, admissions charged for signalling, and no repeated trains on slow uplinks | 90.2%, 90.5%, 80.9% |
| Also further associations only after 3 s | 93.1%, 89.3%, 86.2% |

Giving signals and STUN the highest priority changed nothing on seed 4. None of these is in the code. On one earlier commit the
storm's join burst collapsed repeatedly, with 85% of audio. My reading is that leases starved the signalling that would have ended them. Later changes to
admission ended that on these seeds, but the loop still exists.

## Thousands of waiting pages

[tcp-overhead.md](tcp-overhead.md) has the solution. This is the state before it.

`all-browsers` keeps every promise at scales 0.025 and 0.1. At 0.25 it has 501 `egress_cap` violations, the first 17 s into the warmup, and
97.8% of its audio. Before the start only the floor pays, and the largest region sent up to 3.6 MB/s against about 2.8.

The cause of the excess is that pages send many packets over TCP that get no answer: packet trains, signals and acknowledgments of directives.
The kernel acknowledges them, and the cell charges only a share of that with each packet that it sends. The smallest case is 900 pages that join
one server within 5 s of a meeting that is not live. Debiting 26 bytes for each packet from a page ends its violations.

That debit is **not in the code**, because the floor then no longer pays for building the mesh. These runs have one region of 2,600 pages
that join in 20 s and wait for 23 s more, measured for the first 10 s of media, with one seed:

| Variant | Audio | Main | `egress_cap` violations |
| --- | --- | --- | --- |
| As shipped | 99.5% | 96.2% | 235 |
| 26 B for every packet | 55.3% | 0.7% | 0 |
| 52 B for a short packet and 26 B for a full one | 21.9% | 0% | 1 |
| 26 B for packet trains only | 86.8% | 67.7% | 20 |
| 26 B, and no collapse verdict before the start | 14.0% | 0% | 17 |
| 26 B, with six combinations of later leases, fewer trains, slower signals and slower admission | 28 to 70% | 0 to 39% | 0 or 1 |
| 26 B, but short packets free while the budget is short, with fewer trains and slower signals | 94.0% | 92.4% | 0, by luck |

So the choice was between a fifth more than the floor before the start, and most of the audio after it. The outcomes near saturation are chaotic, and no
switch was a remedy. The remedy is less traffic. On the busiest server, statuses, directives and signals each took 100 to 230 kB/s, and STUN with
handshakes 60 to 120. The cell also declared a collapse 17 times while nothing was published, and each time every link was opened again.
Next I would build only the audio tree before the start, answer a waiting page less often, and resend no directive that TCP has taken.

## Not built

- Standby links, and a data channel for seeds. [pages-at-scale.md](pages-at-scale.md) gives the reasons.
- Keeping a link for a few seconds after its last stripe.
- One site for the pages and the agents of an office without a subnet map. They draw two copies.
- A notice of a network change from the browser. A page notices one by its WebSocket.
