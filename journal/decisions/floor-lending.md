# Small regions: lending the floor between cells

The design in [egress-conservation.md](egress-conservation.md) has replaced this one.

## Problem

The fault campaign's first run with the full mesh failed without any fault. Six attendees and a 300 kbit/s main
stream used 2 of the region's 16 Mbit/s floor, and only 33% to 66% of main video was played during the first 30 s.
With 24 attendees, most behind proxies, and one server paused for a while, some had no picture at all while the
region sent 7 Mbit/s.

## Causes and changes

1. The tracker planned with the reference meeting's stripe rates until measurements replaced them at 2% a second.
   The first full meter window now replaces them at once.
2. Each cell owned a fixed third or quarter of the floor. Attendees hash unevenly when there are few, and after a
   failover they stay where they are. Idle cells now lend up to 70% of their part to cells that ask.

A loan is safe without acknowledgment: the lender gives up the rate when it publishes the offer and for 1.5 s
afterwards, and the borrower uses it for 1.2 s after receiving it. A restarted cell assumes that its predecessor
had lent everything. The part of an unreachable cell stays unused, since it may be alive behind a partition.

The first version withheld only the largest recent total. A property test broke it in 30 slots: one borrower
missed the offer that halved its loan while a second one took the other half. Loans are now booked per borrower.

Later the campaign found a cell with 21 attendees, two of them without any picture, whose siblings kept their
floor for the main video of three. A cell that cannot pay for audio and the last picture now asks urgently, and a
lender then keeps 1.35 instead of 2.2 times its load. The urgency depends on the number of server-fed attendees,
not on who lacks a picture, because a loan would end that and be withdrawn. At first a lender kept only 1.35 times
what it already sent, which left its own attendees without a picture in 4 of 1,600 trials. It now also keeps
what their pictures need.

Changing each cell's floor itself was considered first. The split of the cap above the floor is computed from
the floors, so every unheard sibling would have needed a worst case. A loan on top of the unchanged split keeps
the sum constant by construction.

## Results (simulated, both changes together)

| Case | Before | After |
| --- | --- | --- |
| 6 attendees, main video on time from 8 s on | 50% to 66% | 100% |
| 24 attendees, one of four servers paused for 11 s, picture on time at the end | 95% | 100% |
| `home-day` at scale 0.01, 30 s, main on time, seeds 1 and 2 | 78.4%, 77.1% | 83.3%, 85.7% |
| The same, egress share | 14.0%, 13.4% | 15.1%, 14.3% |
| `all-hands` at scale 0.01, main on time | 82.3%, 83.8% | 82.9%, 84.4% |
| `few-agents` at scale 0.01, main on time | 9.0%, 10.0% | 7.7%, 8.2% |

The guess that lending would repair the regions of 20 attendees at scale 0.01 was wrong. All three cells there are
limited, because each seeds its own copy of every stripe for seven attendees, so nobody has anything to lend.
Those regions need fewer cells.

## One primary server for a small region

A `server-faults` plot showed main video rising after server failures, when two cells had merged. Sending
all attendees to the first server from the start, with lending on, gave (simulated, 30 s, one seed):

| Run | Egress, three cells | One cell | Main on time, three cells | One cell |
| --- | --- | --- | --- | --- |
| `all-hands`, scale 0.01 | 12.9% | 7.8% | 82.9% | 100.0% |
| `home-day`, scale 0.01 | 14.5% | 7.4% | 85.7% | 99.6% |
| `all-hands`, Oceania at scale 0.05 (100 attendees) | 10.7% | 7.3% | 98.9% | 100.0% |
| `home-day`, the same | 9.5% | 4.6% | 99.3% | 100.0% |

The operator states the expected audience, and a region uses one server for each 700. Counting attendees at run
time was rejected: the early ones would have to move when the count passes a threshold, or every office would
be split between two cells. The figure 700 was not tuned. The cost is that one server's failure moves the whole
small region.

## Lending by tiers, above the floor too

The first design had three states (no need, video, urgent) and two faults that the campaign found on new seeds.
Three cells with one attendee each kept 2.2 times their load, so a fourth stayed at thumbnails for good (seed 14923).
And a loan for pictures lowered the need that had caused it: one cell's rate went 1,444, 814, 604 and 1,024 kB/s
within 13 s (seed 31481). Large meetings had a third fault. The top uploaders of a region are mostly in one cell, which
refused leases and demoted 60% of its members while its sibling used 1 of its 24 MB/s.

Now every cell publishes the rates of seven tiers, and all compute the same water-filling over them. A loan is a share
of the lender's own rate, so it shrinks with the lender's delivery. A bucket under 62% of its depth publishes at once,
and the lenders answer at once, with tokens. The tracker's allowance includes what it could borrow.

The test was `home-day` in Europe at scale 0.1 (simulated, 40 s), in which 1% and 2% of the top uploaders leave and
1% pause. Each step includes the earlier ones, and storms are noisy: read differences under 3 points with care.

| Step | Main on time, seed 4 | Seed 5 | What went wrong |
| --- | --- | --- | --- |
| Before | 90.5% | 88.4% | |
| Tiers, immediate loans, credit | 96.2% | | A lender's bucket deepened when its loan ended, looked empty, and borrowed back for ever. |
| The depth follows the rate gradually | 97.2% | | At the start, the cell with more seeds took its sibling's floor. That one had 9,081 refusals instead of 265. |
| A cell keeps its floor, and with a shortage its whole rate | 94.3% | | A cell that needed 6 MB/s took back 24, and the other collapsed. |
| It keeps only what it uses | 97.2% | 99.9% | `screen-share` fell from 99.97% to 58.7%: the first cell to meet a key frame took 70% of the others' tokens. |
| The bucket holds 1.2 s of the mean rate, and only 0.4 s can be lent | 99.99% | 99.99% | |

The last row also includes other changes to the tracker of the same hour. Refusals in `screen-share` (west, scale 0.1)
went from 339 to 0. `few-agents` (Europe, scale 0.03), where all cells are short, stayed at 70.1% of main video.
Acknowledgments that recall a loan within a round trip were designed and not built, since the deeper bucket bridges the 1.5 s.

## Failover in a region of 120

The independent check found that one server's failure cost attendees on TCP up to 5 s of audio, in a region too large for the
floor and small enough for one primary. The backup had lent 70% of its floor to the primary, and went on lending to it for 2.7 s
after its death. The region's earnings died with the primary, video stopped, and nothing earned them back.

The figure is the worst attendee's loss in five server faults (simulated, 120 attendees, 10% on TCP).

| Step | Worst loss of audio |
| --- | --- |
| Before | 5,040 ms (one seed) |
| The backup borrows in advance for its standby clients; no new loan to a cell that has missed a summary; a loan does not grow with the lender's rate; refused audio wins loans | 1,120 ms (4 seeds) |
| Half of the rate is reserved for the audio of server-fed attendees, ahead of seeds | 320 ms (8 seeds) |
| Standby leaves get video only from a nearly full bucket, and the window limit keeps 50% of the floor instead of 65% | 420 ms (8 seeds), with main video at 86% to 93% instead of 76% to 90% |
| The standby loan is at most 13% of what the region earns, and the reserved audio yields to the seeds' thumbnails | 500 ms (8 seeds), main video 86% to 91% |

The last step undid a cost elsewhere. The backup had held 3.5 MB/s of a starting meeting's 9, and the reserved audio had starved the
first seeds, so 200 attendees had 98.7% of their main video after 12 s instead of 100%.
Lending 85% instead of 70% changed nothing measurable. A woken server first borrowed 3 MB/s for members that had left it, so
demands now shrink with the share of members that report. Attendees on TCP can still be without a picture for about 7 s after such a failover.

### A third on TCP

With 35% on TCP, their audio needs 610 kB/s, and the backup had 180: its standby loan came after the thumbnails of the primary's TCP
attendees, which take everything. Given the loan, it spent 370 kB of its tokens on those attendees' pictures in the first 0.7 s. The windows'
limit then stopped the seeds, and without video nothing raised the rate for 5 s. Simulated, three kinds of fault on each of two to four seeds:

| Step | Loss of audio, worst attendee of each run | Main video on time (65% is all with UDP) |
| --- | --- | --- |
| Before | 3.8 to 5.9 s | 33% |
| The standby loan comes before thumbnails | 3.4 to 5.8 s | 36% |
| And may be 25% of the region's rate | 2.9 to 5.2 s | 37% |
| And the windows keep 85% of the floor instead of 50% (not kept) | 2.7 to 4.1 s | 46% |
| And 70% of the rate is reserved for audio (not kept) | 1.8 to 2.6 s | 33% |
| 25%, and single attendees' video waits in a failover if audio needs over half of the rate | 0.8 to 5.0 s | 50% |
| The same with 35% | 0 to 1.3 s | 65% |
| The 35% only for clients on TCP (kept), on eight new seeds | 0 to 0.9 s | 63% |

The 1.3 s is a seed in which two speakers talk during the failover, which doubles the audio; that case remains. With 35% for all standby
clients, the TCP attendees of a starting `all-hands` region of 200 got main video 4 s later. The cost: in a `few-agents` region of 120, thumbnails
fell from 86% to 78% (measured on the last step but one). The worst attendee on TCP is without a picture for 5.5 s of 12 instead of 11.

### A third without peers

When a third of the attendees stopped hearing their peers, audio fell to 48% for everybody. That was not the budget: their
fault reports suspended one healthy relay after another, until 110 of 120 took audio from the server. A member that three suppliers
have failed no longer counts against a fourth.
