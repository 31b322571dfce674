# Holding the cap in every window

The design in [egress-conservation.md](egress-conservation.md) has replaced this one.

## Problem

One valid run of `unreliable-peers` on sockets (0608bb0) exceeded the cap in 11 windows: 10.7 MB against a floor of
10.2 MB, with 42.8 MB delivered. Overloaded runs did too. The first guesses were a stalled server and late reports.

Neither was needed. The bucket filled with the greater of the floor and 21% of delivery **at each instant**, and the cap is the
greater of the two **over a window**. When delivery collapses, a window holds some seconds of the ratio and the rest at
the floor, which is more than either. The campaign could not see it, because its regions never rise above the floor.
`TestCapHoldsWhenTheMeshCollapses` stops all uploads of 100 attendees. On the old code it gives 10.8 MB with 41.9 MB
delivered, almost the figures of the socket run. A model with random steps of delivery broke the cap on 30 of 200 seeds, by up to 11%.

## Options

| Option | Verdict |
| --- | --- |
| Lower the 21% and the 90% of the floor | The worst case is a 1 s pulse of delivery, at about 1.5 times the limit (calculated). Not built. |
| Stop sending when a window is full | It would stop audio and control for up to 4 s. Not built. |
| Spend only what leaves the whole floor to every open window | Regions of 40 to 150 attendees would lose up to 30% of their steady rate (calculated). Not built. |
| The same with 40% of the floor | After a collapse, 120 attendees lost audio for 2 s that the floor could have paid for. |
| The same with 65% | A backup could spend only 470 kB of its tokens in a failover, and main video fell further. |
| The same with 50% | Chosen. The steady rate is unchanged for 0 to 5,000 attendees, and the model passes all 200 seeds. |
| One such limit per cell | A sum of maxima exceeds the maximum of the sums. Each cell instead scales its egress by its share of the region's rate. |

The first version slowed the start of a meeting: 1,983 refusals in one cell instead of 82. It ignored the reports that had
arrived and not yet passed through the 1 s mean. With them the counts are 1,019 and 901.

Because the windows now bound the tokens, the bucket could be deepened from 0.4 s to 1.2 s ([floor-lending.md](floor-lending.md)).

## Stalls

Two paths earned budget for delivery that was not there, and are closed although no test had failed through them. Reports
that waited in the socket of a paused server counted as new; they are now dated back by the pause. And an attendee whose
thread had stalled judged video by an old clock reading.

A third one did break the cap, in 31 windows, when 1,500 attendees were all suspended for 4 s: each woke and reported what it had
played before. An attendee now drops such counts, and a cell ignores a report that follows a gap of over 1.6 s.

The limit is not a proof. Cells know each other's delivery 0.2 s late on average, and 8% of the cap is left for that and for false reports.
