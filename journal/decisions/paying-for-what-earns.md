# The budget pays first for what earns

Only delivery earns egress above the floor. A page's join costs about 11 kB, and each of its requests an acknowledgment. So when delivery stopped or had not
begun, handshakes and requests spent the floor, the seeds starved, and the cell sent all members back to waiting. A pause of 1.5 s left 2,000 pages under 10% of their audio
from the third second to the end of the run. [The protocol](../../docs/design/protocol.md#admission) describes the design. All figures are simulated, one run each.

## Each change by itself

`cold-burst-browsers` at scale 0.25, seed 813, the first 8 s. Each row lacks one change. The order of handshakes was not measured alone.

| Without | Audio on time | First audio, p99 |
| --- | --- | --- |
| Nothing | 87.5% | 4.2 s |
| All video for the first cohort | 58.4% | 7.1 s |
| Loans of the siblings' unspent floor | 64.6% | 5.0 s |
| Rising credit counts without the lead of 0.8 s | 80.1% | 4.6 s |
| Two seeds of a stripe, and no other copies | 85.5% | 4.2 s |

A pause of all servers of 800 pages (seed 813) recovers in 2 s with or without the seed reserve, the held plan or the withheld video: audio is 83.9% to 84.2% in all four runs.
Pages by then kept their suppliers through a pause, and one group has the whole floor. So none of these three is shown to gain alone, and three groups were not tried.
Together, before that change of the pages, the server's changes raised the pause of 2,000 pages from 22% to 87% of audio (seed 44).

`go-live-rush`, seed 42, to 9 s after the start. Each row includes those above it.

| Step | Scale | Audio | Main |
| --- | --- | --- | --- |
| Before | 0.6 | 74.9% | 1.2% |
| The queue of handshakes, the seed reserve and the held plan | 0.6 | 97.6% | 82.7% |
| Rising credit counts at once | 0.6 | 99.5% | 97.4% |
| The same | 1 | 99.8% | 92.3% |
| A page is admitted only in its own cell, and a failed dial to another cell's member blames nobody | 1 | 99.99% | 99.97% |

## Why the cap still holds

A loan is debited like egress in every window in which it can arrive. A window may count the credit of its own slots only less all credit of the slots before them, which
siblings may have counted instead, and only if every sibling was heard then. 2,000 random histories of faults, with loans, reach 0.95 of the cap. Waiting connections raise no floor.

## What failed

- **Holding every plan.** On uplinks of 1 Mbit/s the seeds cost more than the floor, and repeated stalls left 74% of audio against 96% before. With the unfunded state, and with audio's faults still handled, it is 99.9%.
- **A seed reserve in small cells.** Their credit takes seconds to count, and single members lost 1.6 s of audio in a failover.
- **All audio of earlier members above control.** Their rescues then starved the directives, and a healthy region collapsed. Only planned audio has a higher rank.
- **All video for everybody in a burst.** It costs about three times the picture's admission. Only the first cohort and an eighth get it.
- **A cohort on two servers.** Pages dial a second server while they wait, which split the floor. A server without a group now yields.
- **Splitting a group during the burst.** First audio of 13,000 pages took 11.6 s instead of 8.9 s (seed 71). The cost of not splitting is that one cell holds them all for some seconds.
- **A step down without main video to give up.** It suspended the backoff, and repeated stalls then had 27% egress and 92% audio instead of 19% and 99.9%.
- **Ignoring a mass promotion when judging delivery.** The guess was that it causes the picture's dip in `thin-opening`. The dip stayed.

## What remains

In `cold-burst-browsers`, pages behind symmetric NATs get their first audio after 9 to 10 s, and the others after 6.0 to 6.6 s. Many of them count as cone NATs at first, probably because the
floor cannot pay for their second STUN answer, and open pages are found only by trial. After a regional outage of uplinks the picture returns about 2 s later than with the earlier reset of all members,
while the limit of the whole meeting binds.
