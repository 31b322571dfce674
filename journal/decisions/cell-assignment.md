# Who assigns attendees to cells

## The problem

Attendees hashed over all configured cells, and each cell seeded its own copy from its own part of the floor. Servers sized
for 65,000 gave 1,300 attendees 56% of their audio and no main video (`low-turnout`). `expected_attendees` hid part of this, and
only if the operator guessed right. Failover moved forward only, so a rolling restart left 99% of a region on one server.

## Options

| Option | Verdict |
| --- | --- |
| A table from 1,024 buckets to cells | Not built. Moving one bucket breaks the trees of both cells, while moving a whole cell costs only a rejoin, because the new tracker adopts every link. So the useful unit of a move is the cell's whole audience, and a bucket table would only ever hold "hash modulo group count". |
| Groups: hash modulo 1, S, 2S, 4S for S servers, and a table from groups to cells | Chosen. The series nests, so a split divides each group and a merge unites whole groups. The table has 4 bytes per group. |
| Splitting without moving anybody: only new arrivals go to the new cell | Not built. An office whose first member stayed behind would take two copies for good, and no server can tell a home from an office's first arrival. |
| Splitting early, from the rate of joins | Not built. A region that rejoins after an outage looks like a burst of 40,000, and would split its floor over all cells at the worst time. |
| Version numbers on the table | Rejected on paper. After a partition the isolated server can have the higher version, and its table has every group on itself. |
| The coordinator is the available server with the most attendees | Rejected on paper. With equal groups the role flaps. |
| The coordinator is the first server that is stable and has at least a quarter of the largest audience | Chosen. |

## What went wrong

The first rule let a server that had been cut off from its siblings, but had kept its attendees, coordinate after the heal.
Its table moved the whole region to it. A server that hears no sibling now counts as unstable for 10 s.

The attendees that leave a cell together learn of the move within a second of each other. Had the old tracker replaced the
suppliers that left first, it would have undone the links that the new one adopts. So it sends a member no directive for 1.5 s
from the time at which that member is due to move.

## Figures

`rolling-restart` at scale 0.2 with a warmup of 30 s, one seed, on the budget of df5f54c: three kills and three failbacks, every
`recovery_s` 0, audio 100.000%, main video 99.97%. The worst second of main video was 99.2%, after the third kill. No second
around a failback was under 99.9%. The split of 1,500 attendees into three groups is not visible in the timeline.

## A server that is cut off from the other servers

Its attendees still reach it, so nothing tells them to fail over. The figures are the worst attendee's lost audio in a simulated
cut of 8 s, with 60 attendees, for local and for remote speakers.

| Option | Lost audio |
| --- | --- |
| Before | 7,860 and 8,000 ms |
| The server's health in each `Status`, once its links have timed out | 1,260 and 1,580 ms |
| And: a suspicion after 130 ms of silence, sent at once, with a backfill of the playout delay from the new server | 0 and 0 ms |

The backfill is needed because the cut-off server goes on signing manifests, which say that nothing was published. Holding
back its manifests instead would also have delayed its local speakers whenever its only sibling had died.

## What the campaign lost

Three seeds in five used to have a cell on every server. The campaign's regions are too small to split, so it now runs one group in each, and never
a split or a merge. The regression seeds 1164, 4753 and 14923 no longer have several cells. A lower split threshold for some seeds would restore that.

## Groups that grow one at a time

Doubling moves half of a region at once: 20,000 attendees at 40,000. **It stays,** because those moves cost almost nothing.
In a simulated live split of 1,200 pages into two groups (seed 9431), 730 moved within 20 s. No second had under 99.9% of audio or main video, and egress was about 0.7 points higher for 12 s.
Each cell splits by itself, so a larger region has more such splits and not a harder one. This was not run with `--virtual-machines`, or at 40,000.

| Option, on paper | Why not |
| --- | --- |
| Linear hashing | The hash makes all groups equal, so all reach their limit together. Splitting them in turn moves as many attendees, and lets the last groups grow: at 340 joins a second, to nearly twice their limit. |
| Jump hashing, with one more group for each 2,500 | It moves one attendee for each that joins, as doubling does on average. But one new cell takes a whole group at the region's rate of joins, instead of 60 a second. 13,000 pages would make 7,500 moves after their first split instead of 3,750, and four groups do not balance on three servers. |

**Planning** searched for a better table in every tick, on the goroutine that signs audio. It now does so only after a change of the table or of a server.
A balanced tick takes 0.9 instead of 48 µs with 32 groups, and 5 instead of 635 µs with 128. The search itself still takes that long, once for each change.
