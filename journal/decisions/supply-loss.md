# When most relays fail at once

In `deep-cascade` the busiest 8% of 1,500 pages lose their uplinks, and 6% more 10 s later. The rest could carry thumbnails to all, yet audio stalled for good.
All figures are simulated, one run each. They cover the first 25 to 30 s of the measured time, which hold both failures, unless stated.

## The cause

A trace of each cell, twice a second, showed this chain.

1. Leases of all classes take the window's spare budget in half a second. Main video and thumbnails both break until the next key frame, up to 3 s later.
2. Two seconds after the failure, a cell's income has fallen from 28 MB/s to its floor of 0.75. The forecast stays 3 to 7 times higher for 3 s.
3. So the tracker repairs for an income that is gone. It plans 250 single feeds of one main stripe, and rebuilds audio and the picture from the upload
   that main video has left: 111 seeds for 590 pictures.
4. Every seed gets a part of its chunks, so no video decodes and nothing is earned.
5. Faults were ignored while seeds were unpaid and the supplier still reported. A congested relay reports, so its children stayed with it.

## The choice

- **The fastest uplinks go to the lowest classes** (`fan_out.go`). A class reclaims an uplink that doubles its fan-out, and a small seed is replaced once a large relay is spare.
- **A cell steps down together** (`step_down.go`) when faults have orphaned a quarter of what its members receive. That is known 1 s after the failure, while credit still pays for new links.
  Main video ends, and the server is planned for the floor until the income is back. Main video returns then if upload is ample, and otherwise after 15 s.
  If the uplinks cannot carry it to all, it stays off for up to a minute. That raised the picture over 60 s of seed 21 from 83% to 85%.
- **A silent supplier is replaced although seeds are unpaid.** One that only starves says so.

## Options

Before the budget paid for seeds first ([audio, picture] in percent, full size):

| Change | Seed 11 | Seed 12 | Seed 13 |
| --- | --- | --- | --- |
| None (with a shorter warmup) | 67, 38 | | |
| Fastest uplinks | 99.3, 77 | 79, 48 | 53, 28 |
| That, and ending main video for 5 s | | 79, 48 | |
| That, and ending main video for 12 s | 89, 47 | | |

Seed 11 was luck: its cells never reached their floor. With the new order of payment, and the fastest uplinks in every row:

| Change | Seed 12 | Seed 13 |
| --- | --- | --- |
| None | 97.0, 67 | 81, 47 |
| Main leases refused first, and no single feeds of main video during a backoff. Rejected. | 92, 58 | 82, 46 |
| The step down | | 97.4, 75 |
| The step down, and silent suppliers replaced | | 98.8, 77 |

The parts of the step down, on one cell of 500 with a third of the floor. All rows but the first replace silent suppliers.

| Change | Seed 12 | Seed 13 |
| --- | --- | --- |
| None | 84, 47 | 87, 48 |
| Main video ends for 5 s | 90, 48 | 90, 53 |
| It ends for 4 s, with a plan of 1.5 floors | 93, 48 | 98.8, 69 |
| Also the utilization is held meanwhile; it had risen to 80% | 94.5, 61 | 97.1, 68 |
| Main video stays off for 15 s | 98.4, 79 | 98.6, 77 |
| The same with a plan of 1 floor | 98.1, 77 | 98.2, 73 |

The wrong guess was that main video takes the uplinks that audio needs. Upload was never short; egress for seeds was. The floor plus the audio of single members,
which is what the code plans, is about 1.5 floors here. No step down occurred in small copies of `rescue-storm`, `peak-faults-browsers`, `server-stalls` or `downlink-outage`.

## What remains

Over the whole 60 s of seed 21, audio is 99.46%, the picture 85% and egress 17%, without a violation. The targets are 99.9% and 95%.

- While main video returns to uplinks that barely carry it, the picture is 75% to 95% for about 20 s.
- A congested page loses about 3 s of its own audio, and lowers its upload only after 2 s. With 14% of the audience that alone is 0.7% of a minute.
  Its acknowledgments probably wait behind its upload. The backlog of its data channels would show the congestion sooner.
- Each failure costs the picture about 3 s: 1 s to detect it, and then the wait for a key frame. Two of them are 10% of a minute, and the target allows 5%.

## No step down where upload is ample

The first rule ignored how much upload remained. On real processes, a third of 220 agents then lost their peers, and all 220 had no main video for the
remaining 12 s. The floor could not pay for the audio of that third and for the seeds, so the cell stayed on it.

| Simulated, seeds 1 to 3, from 4 to 14 s after the fault | Main | Picture |
| --- | --- | --- |
| 1afd69d | 55% to 60% | 99.6% or more |
| The step down | 0% | 69% to 73% |
| Without it | 54% to 59% | 99.3% or more |

A cell now steps down only if half of its upload could not carry main video to all.

## Further options, all rejected

One cell of 500 with the whole floor, 24 s with both failures, one run each. Audio and picture in percent:

| Change | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| None | 99.1, 79 | 98.5, 79 | 96.0, 61 |
| Before a step down, every member must acknowledge a directive. The others get no children and no new links. | 99.2, 80 | | |
| No plan for the floor | 98.4, 65 | | |
| The ping, the wait and `Cancel` of [slow-uplinks.md](slow-uplinks.md), with `Cancel` for all thumbnails | 96.1, 63 | 95.5, 61 | |
| That without the wait | 96.4, 61 | 98.2, 52 | |
| That with the wait, and leases of the picture before other video | 99.0, 79 | 96.1, 63 | |

The acknowledgments found 42 and 33 members for 40 and 30 failed uplinks, and gained nothing: the budget is the limit, not the choice of relays.
After the second failure a cell either keeps its audio or cannot pay its audio seeds for 2 s, while control takes 1.1 MB/s of a floor of 1.8.
These runs are too few to tell whether the ping or `Cancel` makes that more frequent. At full size, the fourth row had 99.57 and 84 over 60 s of seed 2.

The scenario's 1,500 attendees are exactly the size above which a region splits into three cells. In the traced run the split fell into the first failure.
A congested page's uplink stays full for 3 s although it sends little media; it dials up to six new suppliers meanwhile. Detection by the backlog was not tried.
