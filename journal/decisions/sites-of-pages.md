# One shallow mesh for the pages and agents of a site

## Problem

`locked-offices` had 53% of its main video. Traces of the tracker showed four causes.

1. Agents and pages of one office were two sites. Without mDNS a page reaches only agents, so 96 pages drew 96 copies through a line for 20.
2. An orphaned subtree went to the best vacancy, which is a leaf. Each lost relay could double the depth, and a campus reached 26 to 51 hops.
3. A directive whose acknowledgment was late on TCP counted as a loss on the site's link. A failover then marked an idle line as full for a
   minute, which forbade further copies and every move within the site.
4. A new link on a LAN opened one association, and the other two a dial later. The supplier's catch-up arrived in between, and all but 12 kB of it was dropped.

## Choice

- Pages join the first subnet behind their public address. The first dial between two pages decides whether they pair, and probes test that verdict.
  Naming every subnet by its public address alone was rejected, since it would merge the agents of different LANs.
- A subtree takes the position of one with under half its size. One of 30 or more that would still be over 7 hops deep gets a copy from the server.
- TCP loses no directive, so its resends are no loss.
- A link within a site opens its associations together, holds 60 kB per stripe, and takes the least of several round trips.

## Numbers

Simulated, one run for each seed. The campus has 600 members on the Wi-Fi of `locked-offices`. In 18 s it loses its server and then 3% of its
top uploaders, so these figures are of the faults and not of a meeting. The rows ran on different commits of the rest of the relay, except where they share a seed list.

| Campus, seed 1 | Audio | Main |
| --- | --- | --- |
| The link's changes and one site, without the rest | 95.1% | 45.2% |
| With the depth limit | 99.99% | 56.7% |
| With displacement instead | 99.99% | 84.7% |
| With both | 99.996% | 89.6% |

| Campus | Audio | Main |
| --- | --- | --- |
| 1afd69d, seeds 1, 2 and 4 | 98.4%, 99.2%, 98.0% | 81.5%, 81.7%, 80.2% |
| All but the rule for TCP, seeds 1, 2 and 4 | 95.8%, 97.1%, 99.9% | 43.6%, 88.0%, 90.3% |
| **All, seeds 1 to 4** | 99.99% or more | 88.5%, 92.5%, 88.5%, 92.5% |
| Displacement only where the vacancy is too deep, seeds 1 to 3 | 100%, 100%, 95.4% | 84.2%, 86.3%, 54.0% |

The campus then takes about 9 copies instead of 3 to 7 during those faults.

In an office of 200 that loses its top uploaders, the link's changes cut dropped packets from about 7,000 to about 1,000. Main video stayed at 98.2% to 99.3%
with and without every change, since a new link still takes 400 ms. Opening the associations together gained nothing until the consumer also waited for all of them.

## Not kept: a better measure of the LAN's rate

With each member told its true 25 Mbit/s, seed 1 had 98.7% of main video, so the rate is the next cause. Flights of 8 packets read 2 Mbit/s or
no limit at all on that Wi-Fi. The table has the 10th, 50th and 90th percentile over members of the best of four long trains, in Mbit/s.

| True rate and jitter | Flights of 8 | Flights of 24 | The whole train |
| --- | --- | --- | --- |
| 25, 3 ms | 19, 50, 50 | 6, 22, 50 | 5, 11, 13 |
| 50, 2 ms | 50, 50, 50 | 9, 41, 50 | 9, 17, 22 |
| 10 on a VPN, 3 ms | 7, 25, 50 | 2, 10, 12 | 2, 5, 5 |
| 8, 2 ms | 7, 11, 17 | 5, 8, 8 | 5, 6, 7 |

Flights of 24 gave 91.6%, 92.8% and 97.2% on seeds 1 to 3, but on two of them almost no main video in the first 2 s of the joins. The median of five
trains and a floor of 20 Mbit/s gained nothing. The median over a site's members is accurate, so the tracker could tell them that.
