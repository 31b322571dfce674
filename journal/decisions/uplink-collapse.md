# An uplink that collapses

This continues [supply-loss.md](supply-loss.md). All figures are simulated, one run each. The small copy of `deep-cascade` has one cell of 500 pages, a third of
the floor and the first 24 s, which hold both failures.

## The cause

In the small copy nearly all lost audio was that of the congested pages themselves, 1.3 to over 2 s each. A trace of them showed why.

1. A relay that sends 10 Mbit/s into 800 kbit/s fills its queue of 800 ms in 70 ms.
2. Each of its 30 consumers then gets three packets a second, too few to measure a standing queue. The relay lowered its rate after 1 to 2 s.
3. Meanwhile SCTP had accepted up to 200 kB, which kept the uplink full for 2 s more.
4. The page's acknowledgments waited in that queue or were dropped, so its suppliers' windows closed. Its request for a lease waited there too.

## The choice

- **Consumers report silence to the supplier.** If most do, and it has had no stall of its own, it drops all of them. That takes 240 to 500 ms.
- **The cell sends audio to a page that is reported as silent,** for the length of a lease.
- **A step down requests key frames of the thumbnails,** once a second while the new links open. They bring back the picture and the income.
- **The plan for the floor includes all audio, and the picture of single members.** It had sent members on TCP back to waiting.
- **A second loss counts against what the server has left,** since one cell of three had missed it.
- **Main video returns to pages only below 55% of the upload.** At 70% to 80% it had cost a tenth of the picture for over 10 s.

Audio and picture in percent, on the small copy. Each row of the first five includes those above it.

| Change | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| None | 99.30, 78.9 | | |
| An audio fan-out of 8, for [throttled regions](throttled-region.md) | 99.23, 79.6 | | |
| Reports of silence | 99.45, 83.4 | | |
| Unasked audio, and the reserve below | 99.88, 86.8 | 99.90, 78.5 | 99.85, 85.7 |
| Key frames every 2 s | 99.92, 87.8 | 99.92, 86.3 | 99.87, 84.9 |
| That without the reserve | 99.91, 86.5 | 99.93, 84.8 | 99.88, 86.5 |
| That with the larger plan and the second loss | 99.95, 84.4 | | 99.91, 83.7 |
| **That with key frames every second** | 99.90, 87.0 | | 99.88, 87.4 |

The larger plan and the second loss gain nothing on one cell. At full size (seed 1) they lowered the lost audio from 95 to 22 ms for each attendee.

## Rejected

- **The backlog of the data channels as the signal.** It appears only when SCTP's windows are full, after 350 to 500 ms, and agents have none.
- **A reserve for the leases of lower classes.** Its effect on the picture was +1.3, +1.4 and -1.6 points.
- **No leases and no faults from a page whose uplink has collapsed.** Seed 1 had 99.92 and 87.8 with that rule, and 99.94 and 87.2 without. Seed 1 has it from the third row to the sixth.
- **No plan for the floor,** together with a stricter reserve: 99.86 and 87.0.

The wrong guess was that the budget alone limits the audio.

## At full size

The whole scenario, against targets of 99.9% and 95%. Seed 3 includes the wait of thumbnails from [slow-uplinks.md](slow-uplinks.md). In both later runs the plan
also had a picture for members that the server only bridged.

| Version | Audio | Picture | Egress |
| --- | --- | --- | --- |
| Before, seed 1 | 99.20% | 88.1% | 14.4% |
| After, seed 2 | 99.95% | **94.6%** | 13.2% |
| After, seed 3 | **99.84%** | **93.2%** | 13.4% |

Two seconds after the second failure the income is a third of what it was, and nearly no rescue of audio is paid for a second.
