# Random workloads

[docs/testing/testbed.md](../../docs/testing/fault-tests.md#random-workloads) describes the generator and the judge. All figures are simulated, one run each.
The budget and the admission changed at the same time, so only the two sides of one row are comparable. Four shares are those of the
audio, picture, thumbnails and main video that are due, in percent.

## The problem

Of the 87 workloads among seeds 1 to 200 with up to 500 attendees, 36 failed. To tell a defect from a tight case, I lowered the
servers' rate in the model of what is due until a level changed.

| Main cause, by my reading of the cells' logs | Seeds |
| --- | --- |
| Audio that only servers can supply | 72, 92, 122, 125, 154, 191, 192, 195 |
| A picture that only servers can supply | 21, 31, 48, 153, 165, 182 |
| Weak uplinks: too many seeds, or relays too full for a key frame | 16, 23, 28, 84, 104, 121, 156 |
| Upload behind symmetric NATs, or behind a narrow downlink, is unused | 19, 26, 162 |
| Slow growth out of the floor | 15, 77, 164 |
| Video that needs 70% or more of the servers' rate | 13, 39, 56, 58, 73, 108, 132, 183 |
| TCP's own packets broke the cap | 74 |

I compared the judge with the definition of what is due, and changed nothing. One sentence has two readings: where a class cannot have
a level, the judge lets the servers pay for a higher level of a cheaper class. The other reading would change what is due in 10 of the 36.

## Each change

| Change | Before | After |
| --- | --- | --- |
| Unsigned excerpts of manifests for leaves of the server | 92: audio 48. 48: picture 80 | 77 and 98 |
| Members held below their level raise utilization and the lag limit, and less is reserved where few need rescues | 84: main 80. 16: 99, 88, 47, 0 | 100, and 100, 96, 96, 33 |
| Symmetric NATs supply public addresses, and demand counts only where upload reaches it | 19: thumbnails 22, main 0 | 100 and 100 |
| The picture's quota follows its key frame | 23: picture 47 | 81 |
| A late second probe reply corrects the NAT type | 31: 100, 85, 98, 85 | All 100 |
| The planned picture comes before repairs of higher levels, unless the cell backs off | 34: picture 84 | 99 |
| The backoff sheds only while the shortage lasts, and in steps | 191: audio 62 | 66 |
| A further site waits only while joins are limited | 73: 6 seconds of `audio_stall` | None |
| Small sites do not take the room of the mesh's seeds | 46 on six seeds: 95, 74, 85, 62 | 98, 85, 97, 90 |
| Nor do they take that of a site with a quarter of the cell | 1011: main 0 | 97.5 |
| The limit of utilization falls while members play under 80% | 452: picture 74 | 97 |
| Members of a LAN wait 130 ms beyond the usual lag before they ask for the newest manifests | 475 with 150 attendees: main 87, 3.2 copies | 100, 2.2 copies |

## What failed

| Attempt | Result |
| --- | --- |
| Planning 92% of the allowance where nobody needs rescues | Key frames and a second speaker dropped control messages, and 15 stalled. The plan stops at 87%, and only for audio and the picture. |
| Shrinking the plan when a planned chunk expires unpaid | It shed the picture too: 153 fell from 96 to 76. |
| Advancing the floor by the whole plan, not by the seeds | The picture of 21, 72 and 182 gained 20 to 26 points. Not kept, since a failed server takes its advance with it ([egress-conservation.md](egress-conservation.md)). |
| Four stripes of thumbnails | Main video of 13, 16 and 125 gained 40 to 67 points, and 72 lost audio. Each join needs four more directives. Not kept; it is `mesh.thumbnail_stripes`. |
| Letting seeds earn during a backoff | Better video in 46, but two of four seeds stalled. |
| Admitting load on 2 s of delivery, not on its peak | No gain on six seeds of 46. |
| Admitting every site at once | 4,000 joins in 1.5 s had 39% egress instead of 18%. |
| Recruiting symmetric NATs whenever the server is busy | Every start is busy, and they stayed as seeds: 3.2% egress instead of 0.06% in a test. |
| The same wait, or four other rules for it, in sites on TCP | With the first member's connection stalled, audio fell from 99% to between 73% and 98%. That takeover is fragile, and I did not find out why. Never asking for the newest manifests gave 475 1.2 copies. |

## New seeds

On 6c56591, 41 of the first 79 workloads with up to 500 attendees from seed 2001 on fail. Six have `audio_stall`, and none has another
violation. On the 74 of them that were also run on 5d4de8e, failures went from 45 to 40, and workloads with a violation from 11 to 6.
Six now pass, and 2143 now fails. That includes the other changes of that time. The changes move many shares, and few across the limits.
No workload of over 1,500 attendees was run.

## What remains

- Uplinks of about 500 kbit/s have no room for two copies of the picture, so they relay only audio (2057, 2081).
- What is due gives the servers their whole rate at 1.25 times the payload. A lone busy server receives 81 to 90% of the floor, and
  plans at most 87% of that. An excerpt on TCP costs 1.75 times its payload. So no workload passed that needs over 80% of the servers'
  rate, and audio that only servers can supply stalls on the floor from about 120 attendees on TCP, or 180 on UDP.
- Between one and four times the floor, the pool sustains about 60% of the cap. Most small workloads are in that range.
- A member that its downlink holds at the picture relays no higher stripe, although its upload counts for what is due.
- Relays behind downlinks of about 560 kbit/s lose audio behind a backbone of 138 ms (374).
