# A server that stalls withdraws

## The problem

In a full-size run on machines, the three regions with a server among the 20 slowest workers played 73% to 81% of their main video, and the others 96% to 98%.
Stalls of 50 to 300 ms are too short for a failover, and the link is healthy, so nothing moved the attendees although the siblings had room.

## The choice

`backbone/stall.go` counts ticks that are 50 ms late, with a time constant of 20 s, and sends the count in its heartbeats to siblings. A server reports `congested` while its count exceeds 4 × (each sibling's + 1.5), and until it is under half of that.
It needs two siblings, all available, and none that has withdrawn in the last 30 s. A sibling's failure ends the withdrawal at once.

| Option | Result |
| --- | --- |
| Withdraw on its own count alone | Where all servers stall, one seed fell from 96% to 76% of main video. |
| Infer a sibling's stalls from the gaps between its heartbeats, and hold for 30 s (the prototype) | Main video rose from 98.2% to 99.4%, with 1,500 pages on three seeds. A lost heartbeat counts as a stall, and so does one that the own socket dropped. The hold outlasts a sibling's failure. |
| Report the count, with a margin of 1 | See below. I expected chance to matter only at the start. With three servers that each stall once in 20 s, a Monte Carlo run withdrew one in 35% of all hours. |
| **A margin of 1.5** | At most 0.5% of hours, at six rates from 0.05 to 0.5 a second. |

## The gain by itself

Simulated with 750 pages in three groups, on stalling machines. Main video and good sessions in percent, without and with the withdrawal. No run has a violation.

| Stalling servers | Margin | Seed | Main video | Good sessions |
| --- | --- | --- | --- | --- |
| One, from the start (`stalls-machines-servers`) | 1 | 9101, 9102, 9103 | 98.3 → 98.7, 99.4 → 99.5, 97.8 → 99.3 | 48 → 61, 65 → 65, 23 → 64 |
| One, from 10 s after Go live | 1 | The same | 98.8 → 99.1, 98.3 → 98.9, 99.1 → 99.8 | 60 → 62, 48 → 62, 61 → 66 |
| One, from the start | **1.5** | 9201, 9202, 9203 | 97.9 → 99.7, 99.3 → 99.4, **96.6 → 95.4** | 7 → 33, 62 → 62, **59 → 53** |
| One, from 10 s after Go live | **1.5** | The same | 99.2 → 99.3, 98.6 → 99.2, 98.0 → 98.0 | 60 → 61, 27 → 55, 58 → 58 |
| All three (`stalls-cluster`) | **1.5** | 9201, 9202 | Unchanged: 89.8, 98.2 | Unchanged |

With the shipped margin the mean gain is 0.2 points of main video and 8 points of good sessions, less than the prototype's. The margin was not tuned on any of these seeds, and the two groups of rows are of different seeds, so they do not compare the margins.
In the worse run the server withdrew in time, and the region then took 4 s longer to recover from a machine's stall. I did not trace that; its groups were larger.

It does nothing for `stalls-cluster`, where all servers stall, and it has not run on machines. Only the ingest loop is measured, so a cell whose own thread waits is not seen.
