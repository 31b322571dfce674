# Seeds and relays by delay

Figures are simulated, one run each: North America of `all-browsers` with 1,300 pages in one cell.

## Problem

Egress had risen to about 7.0%, and `mesh_egress_share` to 1.2% against a target of 1%. Seed 88411, over 40 s of media:

| Cause | Points of egress | Of which |
| --- | --- | --- |
| Pages that servers feed | 5.96 | 5.0 is the payload of the 5% without UDP, and about 0.83 its headers and manifests. |
| Seeds | 0.79 | 0.24 is 36 copies of the audio. One copy of everything is 0.09. |
| Control | 0.16 | STUN 0.07, TCP's own bytes 0.05 |
| Rescues and leases | 0.15 | |

A list of the seeds showed why they were so many. Relays were recruited by spare upload alone, although every strong member reaches the largest fan-out: 8 for a page's audio, and 24 for video.
So most seeds were far from the server, with 55 to 70 ms of the lag target's 110 spent at their output. Seven of the 18 seeds of audio fed only 8 leaves, while members with 25 ms sat below others.

## Changes

The figure is the planned egress without the pages that lack UDP, in kB/s, for seed 88411. The last row also has seed 88412.

| Version | Seeds | Copies of the audio |
| --- | --- | --- |
| Before | 2,172 | 19 |
| Among members of equal fan-out, the one with the least access delay becomes the relay | 1,854 | 8 |
| And a new seed is the closest of the strong relays, not the one that found no position | 1,271 and 1,241 | 4 and 3 |

| 25 s of media | Egress, % | `mesh_egress_share`, % | Main, % |
| --- | --- | --- | --- |
| Seed 88411, before and after | 6.89, 6.66 | 1.17, 0.91 | 99.99, 99.99 |
| Seed 88413, not used for tuning | 6.61, 6.55 | 0.91, 0.84 | 100.00, 100.00 |

Rescues rose by 0.03 to 0.05 points, since the trees are deeper. One seed can now carry a stripe to most of a cell. Both rows already have the smaller number of copies for offices, which gained about 0.15 points.

**A risk that is not measured:** the loss of such a seed. In the run of 40,000 on machines, one cell of 2,500 had a single seed of audio just after its failover, and its region had 93% and 96% of the audio for 2 s. An earlier run had 99%.
That cell was also slow to take its members, so the cause is not known. A least number of seeds for audio is untried, and would cost about 0.003 points for each.

## What failed

**Seeds of video as the relays of the second audio path.** The server sends them that stripe anyway, so 16 copies seemed to be free. It saved one: their upload is fully booked.

## What is left

The overhead of the pages without UDP is the largest avoidable part. Each is sent about 250 packets a second, with 104 bytes of headers each.

- The link model gives every message its own TCP segment and TLS record. The real driver writes a batch at once, so real egress is lower than the testbed's. Longer messages on TCP would gain up to 0.2 points, nearly all of it only in the model, so they were not built.
- Excerpts for those pages need no digests, since the session authenticates the chunks. That is an estimated 0.09 points, and a third form of manifest.
