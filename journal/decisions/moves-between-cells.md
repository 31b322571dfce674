# Failover, failback and the return of a region

This continues [mesh-outlives-servers.md](mesh-outlives-servers.md) and [fallback-region.md](fallback-region.md). All figures are simulated, one run each, on seed 1
unless they say otherwise. Most runs have a shortened warmup, and `cells.min_group_size` of 30 so that the split ends before the fault.

## Failover

`mass-reload` at full size, the first 20 s. A trace of each page whose audio was 350 ms old showed the causes. Each row includes those above it.

| Change | Audio | Main | Cause |
| --- | --- | --- | --- |
| None (with the default split) | 99.77% | 98.2% | Office members lost 1.5% for 2 s. |
| A LAN supplier delays a failover only once it has granted a stripe | 99.90% | 99.14% | A pending dial counted as a supplier that answers, so the page kept its dead server for 4 s more. |
| A move clears the old primary's `IsGrowing`, and the admission delay ends when the group arrives | 99.99% | 99.08% | Only a primary's `Status` changed the flag. A page that had joined during a burst later asked its backup for no rescue. |
| A manifest of another signer makes the primary suspect (dropped) | 99.99% | 98.4% in 17 s | All had moved 0.9 s after the failure instead of 1.5 s, with no gain. It also made pages switch regions during a return. |

The first change cost 0.03% of the audio when an office relay failed, so a pending supplier now counts for its start timeout. `mass-reload` was not run again.

Main video still misses its target. Over half of the loss is in sites, whose first member's outside supplier is replaced while the backup lacks the failed cell's credit.
A spare link was not built: in the cells that did not fail, the same departures cost 0.1% of a second's video.

## Failback

Two groups that shared a cell linked to each other, and the failback then replaced those links. The tracker now links members only within their group.
A joining relay also keeps the stripes that it only relays, and its second audio path, until its subtree has had the time to follow.
With 150 pages of which 47 move, a failback opened 148 links when members got their group at their first `Ping`, and 8 when they got it at their `Join`.
Those 8 are second audio paths, which a cell on its floor drops and adds again.

## The return of a region

| Cause | Change |
| --- | --- |
| A region with a fallback counted 35 servers, so it had one group up to 2,500 attendees and would then have had 35. The fallback region split it during the outage. | It counts its own servers. |
| The first table after a restart had every group on the first server to start. It was balanced just as the groups returned, so they moved twice. | It is planned anew until a server is stable. |
| The round trip to the fallback region counted as each member's access delay, so the optimizer never stopped moving seeds. | Members report that to their own region. |
| The least round trip was still that to the own region, so the difference counted as a queue in the uplink. | A change of the region replaces it. |
| Members that only servers can supply moved before any credit did. | They follow 1.5 s after their group, unless the old cell is on its floor. |
| Links were closed to end their STUN keepalives. Each counted as a silent supplier, and egress doubled for 4 s. | Each association is replaced within its link, and sends until its successor is open. |
| A guest's audio was refused while the server's own region got video rescues: 5 `rescue_priority` violations. | A refusal stops the video rescues of both accounts. |

The changes were not measured one by one.

| Version | Pages | Worst second of the return: audio, main |
| --- | --- | --- |
| Before | 1,600 | 99.88%, 96.6% |
| After | 900 | 99.97%, 99.1% |
| After, seed 2, 100 s | 4,000 | 99.91%, 96.5% |

The last run had 6.7% egress, 99.99% of the audio from 13 s, and 99.83% of the main video and 98.94% of the thumbnails from 16 s. Each region selects its own thumbnails.

## Splits

They still move links. Two designs were weighed and not built.

- **Links across cells stay.** Neither tracker would know a seed's subtree or a relay's booked upload, so it would move the one and overbook the other.
- **The old tracker separates the trees first,** and each group then moves whole. Each link moves once, but the overloaded cell keeps everybody for longer.

Counting a burst's pages for the split 3 s after their admission would relieve an overloaded cell. In `cold-burst-browsers` (seed 7101) it raised first audio from 7.7 s to 8.9 s
and caused an `audio_stall`, so it was dropped.
