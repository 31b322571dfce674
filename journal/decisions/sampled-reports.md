# One report in four

Figures are simulated unless machines are named.

## Problem

A healthy page sent its cell a `Report` each second, and nothing else but pings to its backup and STUN. Each costs a wakeup, a read and an acknowledgment, about a fifth of a server's steady processor time.
Three things relied on that second:

- The cap accepts credit only within 2 s of the delivery, so a report of the last 4 s would be too late.
- The tracker, the directives and the census take 1.5 s of silence as absence.
- A page learns of a command, a move or a drain in answer to its report.

## Choice

**Sample, instead of summing.** A page sends one second in four, and the ledger counts it four times. The position of that second is random and depends on no delivery. So each second's credit is
an unbiased estimate with the same age as before, also while a whole cell starts or stops sampling. Each report announces its pause, which extends the cell's timeouts for that member.

**The cell says when,** by `manifest.SteadyAllowance`, which costs no byte. It needs 500 members on TCP, at most 60% of its income spent, and 6 s without news for them. News ends it with the next manifest,
so no notice is later than before. Pages that the server feeds, and any whose manifests stop, report each second.

**False reports.** An account gets one sample in 3.5 s. A false reporter can send samples and ordinary reports too, so 5% of them gain up to 6% in a window, and credit counts 90% while samples do.
They could also send all their samples in one second, and be 20% of that second's weight. So a sample counts once towards the ledger's ceiling, and a cell samples only while most of its members play half as much as the best.

## Results

| | Every report | Samples |
| --- | --- | --- |
| Reports for each page and second, 850 pages | 1.00 | 0.29 |
| Packets in sessions each second, 1,200 pages of which 5% have no UDP | about 1,500 | about 700 |
| Credit | 100% | about 85% |
| That region after a pause of all servers: audio, main video | 89.75%, 81.1% | 89.75%, 81.1% |
| After the loss of its primary | 100.00%, 92.0% | 99.97%, 91.2% |

The last two rows are one seed. The loss in the failover may be noise, or the lower credit with which the backup starts. The gain in processor time was not measured apart from the other changes to a server's cost.

## What it does not do, and what was rejected

**It gains nothing after a fault,** since the cell is not steady then. That was the other aim, and a count by type shows that reports are not the cause there. In the 4 s after the pause of `pause-during-move` at 1,600 pages,
cells got about 9,000 packets a second: 1,700 reports, 3,300 STUN requests, 500 to 7,400 packets of uplink trains and 800 signals. In a failover, up to 6,400 a second were requests for chunks.
STUN and trains are the next levers.

These were rejected on paper:

- **A report that sums its pause.** It pays for egress up to 6 s after the delivery.
- **A sample that pays for the next seconds, with a debt in the account.** When a command ends the sampling, three quarters of the next second's reports earn nothing, which looks like a collapse.
- **Sampling while the allowance is not scarce.** The allowance also falls with the idle processor time, so a busy cell would get four times the reports. The 6 s and twice the scarce rate leave that step at about 80% of a processor, which a server's size must allow for.
- **Phases that the server assigns.** A tolerance for delayed reports lets false ones concentrate again.
