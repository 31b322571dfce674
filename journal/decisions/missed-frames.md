# Where pages missed main video

All figures are simulated, with the checker on and no violation. Each is one run, unless seeds are listed.

## Problem

In `all-browsers`, Oceania alone on seed 7101, pages missed 1.1% of main video and agents about 0.01%. It was no regression: measured for only 60 s,
f45cb72 has 99.90% and 1afd69d 99.86%.

A traced build logged each missed frame, and each late chunk with its supplier, requests and refusals. It also logged the arrival of every 23rd chunk at every attendee.
Up to second 147, offices and branches had 90% of the misses and phones 8%. Departed suppliers and stalls of a seed's TCP had almost none.

| Cause | Evidence | Change |
| --- | --- | --- |
| A relay measures its rate again after two minutes. Its SCTP or TCP window has shrunk by then. | 3 `ShedFault`s before second 120, and over 800 after it. | Such a result is a lower bound, and lowers no rate. |
| No chunk is forwarded before its manifest, and a seed of video got its manifests over three hops. | Chunks took 150 ms over three hops of 35 ms. | Seeds get manifests from the server, and other large relays from a seed. |
| A consumer guessed from its count of losses and resends whether its supplier had a chunk. | One chunk was first requested at the age of 766 ms. In offices, 23% to 34% of requests were stale. | One bit of each chunk says whether its sender holds all earlier ones of the stripe. |
| After a loss, SCTP sends four packets per round trip. At 100 ms that is one stripe. | A phone's last hop took 171 ms at p99, and a fibre line's 88 ms. | Two associations per video stripe above 60 ms. |
| A new supplier on a LAN held back rescues for 200 ms, in which no data channel opens. | Two replacements in a row delayed the rescues by 400 ms. | Only a UDP dial is awaited. |
| A move between cells interrupts a dial. The new cell took that for filtered mDNS. | One dial cost an office of 150 its main video for 6 s. | A tracker judges only the dials that it has ordered. |

## Each change

The **distant** case has 800 pages on the links of `all-hands`, every speaker 149 ms away and 8% churn a minute, for 40 s. The first two changes were measured only together.

| Distant, seed 1 | Mesh egress | Main | Main on phones | Stale | Median lag on fibre |
| --- | --- | --- | --- | --- | --- |
| Before | 2.66% | 99.73% | 97.12% | 22.2% | 145 ms |
| Early manifests and the bit | 1.43% | 99.93% | 99.10% | 0.1% | 92 ms |
| And two associations | 1.39% | 99.96% | 99.41% | 0.0% | |

| Case | Change | Main before | After |
| --- | --- | --- | --- |
| **Reload:** a quarter of 900 pages reload while a server fails, for 24 s | Rescues during a dial, with the priority of the next section | 98.98% | 99.25% |
| **Split:** 620 pages split into three groups, for 36 s | Interrupted dials | 94.97% | 99.95% |

The lower bound has no run of its own.

| All changes | Size and seed | Egress | Mesh egress | Audio | Main | Stale | Longest recovery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `all-browsers`, before | Oceania, 7101 | 7.24% | 1.41% | 99.998% | 98.89% | 5.5% | |
| `all-browsers` | Oceania, 7101 | 6.71% | 0.91% | 99.994% | 99.98% | 0.0% | |
| `stale-maps-browsers` | 800 for 95 s, 7102 | 7.29% | 1.44% | 99.953% | 99.85% | 0.0% | 4 s |
| `rolling-restart-browsers` | 1,000 in three groups for 100 s, 7103 | 6.94% | 1.23% | 99.979% | 99.82% | 0.0% | 3 s |
| `peak-faults-browsers` | 1,500 in four groups for 95 s, 7104 | 7.43% | 1.34% | 99.991% | 99.76% | 0.1% | 2 s |
| `town-hall` | 1,500 of Oceania for 90 s, 7105 | 7.25% | 1.60% | 100% | 99.90% | 0.0% | 0 s |
| `all-browsers` | Oceania, 7106 | 6.79% | 0.94% | 99.987% | 99.98% | 0.0% | |
| `stale-maps` | 800 for 95 s, 7107 | 6.01% | 0.50% | 100% | 99.98% | 0.0% | 0 s |

The runs on seeds 7101 to 7103 lack the change for interrupted dials. All rows but the first include other work on the relay.
Audio in `all-browsers` is lower than before, mostly for pages without UDP. Whether the added seeds of manifests cause that is untested.

## Not kept

- **Late video until 1.2 s.** The reload case rose from 99.25% to 99.65%, since fewer frames wait for a key frame. The manual promises 800 ms.
- **A member's priority for the first rescues of an attendee that is failing over.** In the **failover** case, 900 pages lose their busiest server and top uploaders within 18 s.
  Main video on two seeds went from 98.31% and 94.69% to 98.42% and 93.49%. On the second, the server had half of the region, and the others' budget was spent.
- **Waiting out SCTP's retransmission timeout before a `Fault`.** It changed nothing beyond the noise.
- **A spare link.** Not built. In `all-browsers` leases cost 0.02% of delivery, so it could gain little.
- **Splits that keep peer links.** Not built. The supplier's tracker would have to book upload for consumers that it does not know, and the audit after a removal ends
  such links. The split case has no second under 99.5% of main video.

## Mechanisms switched off

500 attendees on the links of `home-day`, half of them pages, with distant speakers, a switch every 8 s and 10% churn a minute, for 30 s. None was deleted.

| Off | Seeds | Egress in % | Main in % |
| --- | --- | --- | --- |
| Nothing | 1, 2, 3 | 7.67, 6.74, 6.40 | 99.71, 99.64, 99.82 |
| Maps in media packets | 1, 2, 3 | 6.82, 6.03, 6.63 | 99.74, 99.66, 99.80 |
| `DelayNotice` | 1, 2, 3 | 6.41, 5.71, 5.35 | 99.67, 99.20, 99.82 |
| `ParityRequest` | 1 | 6.95 | 99.57 |
| Making a stronger relay a seed | 1 | 12.19 | 99.04 |

Maps gain nothing here. They stay because the failover case, in which servers refuse rescues, had 99.65% and 99.50% of audio without them, and 99.85% and 99.52% with them.

## What remains

- After departures, each stripe enters an office at another member, who waits for manifests from deep within the LAN. That was 85% of the misses of `mass-reload`
  and 98% of those of `wifi-everywhere`.
- An attendee that only servers can feed loses about a key frame interval when its server fails.
