# One selector of servers, and a region that is only busy

All figures are simulated, one run for each seed. A **bad second** has under 90% of the due audio on time.

## Problem

With the cap lifted, a third of the random workloads' bad seconds remained. A table of each cell's members, dials and changes of region for every second showed four wrong states. All end in the fallback region,
which takes at least 30% of the floor for its first guest.

1. **Silence counted as the loss of a region.** A probe on TCP waits in the same queue of TLS handshakes as the dial that it should judge, and makes that queue longer. Agents behind a UDP policer
   (campaign seeds 12100072 and 12200020) and pages whose address had changed drew the same conclusion.
2. **The fallback region kept an audience that it did not have.** After a pause of a second it said for 10 s that the region was lost. In workload 9500053 it had nobody, and then drew about 100 newcomers.
3. **A few guests had 30% of the floor** while hundreds waited for audio in their own region (n-split1).
4. **New agents on TCP asked their own server,** which had just returned and had the backup dials of 800 guests in its queue. Those were the long gaps of `region-flaps`.

## Choice

`serverSelector` replaces the search for a third server and the search for any server, which ran side by side. It has one ranked list: the assigned servers, the rest of their region, and the own region from the fallback region.

| State | It asks | It ends |
| --- | --- | --- |
| Scanning | Unassigned servers, by probes, twice as many in each step | With an answer, or after one round |
| Verifying | All: by a probe where it has a session or UDP, otherwise by HTTP. On UDP also the first by HTTP. | In the other region, if none answers |
| Queued | Nobody. It dials the best server that admits, unless it already does. | After 2 s, or 15 s for a newcomer, with a new verification |

HTTP (`/api/admission`) waits in no queue and is not charged, like a page's other requests. The simulator sends it over the emulated network all the same, and the checker counts its handshake as egress.
The testbed on sockets has no such requests, so its attendees probe on TCP as before.

The fallback region starts the return at once when the own region has more attendees. The simulator now reads that verdict from the servers, where it had assumed 10 s.
The guests' least share falls from 30% to 8% as their region's use of the floor rises from 45% to 67%. Agents on TCP ask the fallback region, as pages do.

## Results

**New workloads.** These are the first 30 from seed 9600001 that have a fallback region and 150 to 600 attendees, both with the allocator.

| | Bad seconds | Seconds under 90% main video | Audio, % | Main video, % | With `cross_region_peer` | With `audio_stall` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 267 | 477 | 89.5 | 29.8 | 8 | 6 |
| After | **245** | 459 | 90.6 | 32.0 | **1** | 7 |

Bad seconds fell in 7 and rose by one in 2. Seed 9600128 lost most of its main video (45% to 3%): at the fallback region, 17 waiting members kept 250 handshakes queued for 7 s.
Four workloads have 116 of the remaining bad seconds, and under 1% of main video throughout, so their audio probably exceeds the floor.

**Each step,** on the five workloads that it was made for: 9500004, 9500053, 9500082, 9500106 and 9500157. One of them moves by several seconds with any change.

| | Bad seconds | Audio, % | With `cross_region_peer` |
| --- | --- | --- | --- |
| Before | 111 | 68.3 | 3 |
| The selector with HTTP | 99 | 71.8 | 0 |
| + No HTTP beside a session, and the majority's return | 98 | 73.6 | 1 |
| + The smaller share | 94 | 73.9 | 1 |

The last `cross_region_peer` was the changed address, which the final version checks.

**`region-flaps`** had a longest audio gap of 6.7 s on seed 2 before the agents' question, and 4.0 s with it. Two new seeds then had 7.7 and 5.9 s. A newcomer whose server failed between the handshake and the first `Status`
ignored the fallback region's answer. With that fixed, three more new seeds have 3.3, 3.4 and 3.3 s.

## What failed

- **HTTP to every server.** A pause of a second made 600 pages open connections to four servers: 2.5 MB in a second, which nothing paces. A server with a session now gets a probe in it.
  A newcomer asks only after 15 s for the same reason, so X4's wait stays.
- **Keeping a dial's position in the queue** of a server that admits, instead of redialing every 0.8 s in an outage, together with the smaller share and without the majority's return: 110 bad seconds against 99. It was not measured alone, and was dropped.

## Still scattered

A fault still spreads a small region over its **own** servers for 5 to 15 s, as in 9500118 and 9500147. An attendee joins whichever handshake ends first, and its move costs another.
[Three attempts](lost-region-newcomers.md#scattering-three-attempts-that-failed) to make it wait had failed. A request that names the right cell costs as many bytes as the handshake that it saves, so it was not built.
The manifests could name that cell for free, to those who have neighbors.

`homeSearch` stays a separate type. It runs while a primary answers, and its probes should wait in the queue.

## Steps of a failover

A member whose media has stopped holds its next delivery report until the primary answers, so that after a failure the backup gets that credit.
While credit is ample, a server without attendees also keeps most of its floor for that. Members on TCP then spread the dials of their next backup.
While neither its primary nor its backup answers, an attendee probes the other servers: one, and twice as many after each further handshake time. The first that answers becomes the backup.
