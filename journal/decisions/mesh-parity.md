# Parity in the mesh, or repair alone

All figures are simulated, one run each: 700 attendees on the links of `home-day`, every speaker 169 ms
away, a switch every 8 s, 40 s measured. That is the least time that a key frame ever has.

## Problem

A relay booked to 60% needs about 135 ms to pass a key frame on. Its tail then reaches the deepest attendees
just at their rescue time, so they all asked the server for chunks that were on their way. Rescues took 5.6% of
egress, most of it duplicates, and their refusals made other chunks late.

## Options

Commit d33c268 has all four behind `mesh.parity`.

| Design | Egress | Main late | Upload |
| --- | --- | --- | --- |
| Repair alone: `Nack`, then a rescue of every missing chunk | 8.33% | 0.89% | 1.175 |
| Parity on each link, one per 8 chunks of a key frame | 9.66% | 2.07% | 1.192 |
| No rescue of a chunk that the supplier's pace predicts on time | 5.75% | 0.61% | 1.170 |
| The same, and one parity of up to 8 such chunks from the server | 6.99% | 0.25% | 1.164 |

Parity on links lengthens the very burst that is the problem. Prediction alone gives up the duplicates, which
had also been covering the losses of the last 100 ms. A parity from the server covers those for the cost of one
chunk, and is what ships. It is pulled like any rescue, and the recovered chunk is verified by its digest.

## Tuning

| Change to the last row | Egress | Main late |
| --- | --- | --- |
| Chunks due within 35 ms fill an open request (kept) | 5.85% | 0.17% |
| Within 70 ms | 7.09% | 0.69% |
| 35 ms, and a rescue margin of 45 ms instead of 30 | 8.40% | 0.39% |

These runs also had the first version of the budget loans. With the frames never played, main on time was 99.80%,
98.81% and 99.42%; with the 70 ms window it was 98.19% at a margin of 20 ms and 98.02% at 45 ms.
Runs differ by about 1 point of egress with the shape of their trees, so only the margin's cost is certain.

A wrong guess: rescuing a chunk 45 ms earlier once it is predicted late. On three seeds that cost 1.0 to 3.6 more
points of egress and 7% to 9% more upload; one run was as late as before and two were later. It also started the pulls from neighbors
earlier, which load the same uplinks.
