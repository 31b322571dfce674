# Offices without outside UDP

## The problem

An attendee on TCP was `Blocked`, and a blocked member was in no site. So each member of a firewalled office took its own copy.
`firewalled-offices` with 600 attendees in one region had 38.6 copies per site, 74.6% of its audio and 0.2% of its main video.

Letting such members into their site is not enough. They measured their upload against the server, which TCP cannot do, so each
was assumed to carry 1.1 copies and the tree became a chain. [measured-sites.md](measured-sites.md) has the measurement on the LAN.

## Who takes over

| Option | Verdict |
| --- | --- |
| A second full copy | Not built. It doubles `site_copies`, and a shop's line does not fit it. |
| Every member keeps a session to a spare supplier | Not built. One spare cannot hold 3,000 sessions or feed them. |
| Every child of the first member leases, as between homes | This was the old behavior. Five leases with their backfill fill a line that fits three copies. |
| A standby takes only the audio, over its own connection, and feeds it back to the first member | Chosen. It uses the second stripe of manifests, costs 0.08 copies, and hides TCP stalls from the whole office. |

With 40 attendees behind a 6 Mbit/s line, over 10 s:

| The first member | Audio | Main | Copies |
| --- | --- | --- | --- |
| Works | 100% | 100% | 1.20 |
| Crashes | 100% | 100% | 1.21 |
| Sleeps | 100% | 100% | 1.26 |
| Stops reading its connections, first version | 49.8% | 19.0% | 7.86 |
| The same, after the fix below | 99.2% | 87.6% | 1.57 |

The stalled member is 2.5% of this audience and is still owed everything. The others lose main video until the next key frame,
because a stall is reported only after 620 ms. A shorter time would replace the first member at every TCP retransmission timeout.

## What went wrong

**Blame for inherited stalls.** After the takeover the new first member had no media for one round trip. Its children still ran
the timers of the old stall, reported it 56 ms later, and two reports suspended it. Each suspension brought another copy over the
line. A member now restarts its timer when the supplier's explanation changes, and a member with a new supplier says so. That fix and
a preference for known suppliers went in together, so the table does not separate them.

**Offers were only keepalives.** A supplier said that it was starving only on an idle link. On a LAN one link carries all stripes and
is never idle, so the flag was never sent. This was found by reading.

**The test network dropped LAN traffic.** With `br_netfilter` loaded, the router's rule against UDP also matched bridged packets.
The first run on sockets therefore tested a shared proxy without a LAN: all four attendees were fed, and none peered.

## Starting

A site's copy counts with the size of its site, so that its first member is not refused like a single home. That also exempted it from
waiting while a cell's budget grows. North America in `firewalled-offices` has 137 sites, and their audio alone is more than the plan
may take of the floor. Members are admitted in the order of their joins, so each copy fed only a few.

| Rule, 13,000 attendees arriving over 30 s | Until nobody waits and main video flows |
| --- | --- |
| Every site's audio is admitted at once | 48 to 64 s, with about 20% of the audio until then |
| Audio for a further site waits like a single feed, chosen | About 20 s |
| The same, and large sites get all video although others wait | The same |

At full size, one region at a time, on seeds that were not used for tuning. No run has a violation.

| Region | Start rule | Measured | Egress | Audio | Main | Copies |
| --- | --- | --- | --- | --- | --- | --- |
| North America | Before | 2 min | 2.0% | 99.59% | 95.45% | 1.20 |
| North America | Chosen, and found on this seed | 10 s | 1.7% | 100% | 99.99% | 1.16 |
| Europe | Before | 2 min | 2.1% | 100% | 98.77% | 1.18 |
| Europe | Chosen | 15 s | 1.7% | 100% | 99.89% | 1.17 |
| The other four | Before | 2 min | 1.8 to 2.1% | 100% | 99.90 to 99.99% | 1.17 to 1.18 |

## Subnets that are not one network

The first version took a member out of its site after three failed dials, for good. Eight attendees whose peer traffic had been
dropped for 70 s stayed on thumbnails.

| Option | Verdict |
| --- | --- |
| Let the verdict time out, and place the member on a peer again | Not built. Each retry gives up the member's feed from the server, which somebody else may then get. |
| A dial that moves no media, every 2.5 to 10 s | Chosen. Twelve attendees all have main video 2 to 4 s after the heal. |

Two LANs with one public address and one prefix, with 20 attendees, after 30 s:

| Rule | Copies | Main |
| --- | --- | --- |
| The failing member leaves, and a probe brings it back | 8.9 | 60.8% |
| Its descendants leave with it | 3.0 to 3.8 | 84 to 100% |
| The site is split by the links that are over 2 s old | 3.3 | 100% |
| A probe also avoids the site that the last one failed to reach | Under 2.5 | Over 99.5% |

The first two rules never ended: a probe that hit a neighbor in the mixed site led back into it.

A wrong guess: a trace showed 129 sites in a meeting with six offices, which looked like mass splitting by late tickets. They were
homes, each a site of one. The rule that a dial with a late ticket proves nothing stayed, and its gain was not measured.
