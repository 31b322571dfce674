# The cap of the whole meeting

The design in [egress-conservation.md](egress-conservation.md) has replaced this one.

## Problem

A meeting of 1,000 or more has no floor, but each of its regions has one. 1,040 attendees of `few-agents` with 100 kbit/s
main video sent 34.9% of delivery, with every region inside its floor. The first fix shrank the floor with the media rate, and only
if the optional `expected_attendees` added up to 1,000. Without that setting, four simulated meetings at low rates sent 27% to 40%
(`TestLargeMeetingKeepsTheCapAtLowMediaRates`).

## Options

Simulated: 1,040 attendees in the six reference regions, 16 s measured, one seed, which was also used for tuning. Each cell is egress / audio / main video on time.
Audio is 32 kbit/s, and "audio only" has 3 kbit/s of video.

| Option | 100 kbit/s, 30% on TCP | Audio only, 5% on TCP | Audio only, 30% on TCP |
| --- | --- | --- | --- |
| The floor shrinks with the media rate; needs the setting | 23.2% / 81.0% / 29.0% | 21.0% / 98.0% / 65.7% | Not run |
| The servers exchange usage and cut all floors by one factor | 23.0% / 57.0% / 5.5% | **41.9%** / 33.0% / 30.8% | Not run |
| A second bucket with a limit per attendee, which spares control and large seeds | 21.4% / 86.7% / 62.3% | 20.8% / 99.6% / 95.1% | **26.8%** / 69.9% / 70.1% |
| The same, with keepalives to TCP clients every 115 ms instead of 50, and no debt from before the meeting was large (kept) | 22.5% / 88.9% / 63.7% | 20.6% / 99.6% / 95.1% | 18.4% / 70.1% / 70.1% |

**Cutting the floors fed on itself.** A cell with 50 kB/s dropped control messages and the seeds' audio, its members left for the
backup, delivery fell, and the factor fell further. Five regions ended with almost no audio and a higher egress share than before. What must
be cut is the egress that feeds one attendee. A second bucket does that and leaves the first, its loans and the windows' limit as they were.

With 30% on TCP and audio only, control was then 24.5% of delivery by itself: each refused client got 17 keepalives a second.

On 21d6698 and two unused seeds, with 30% on TCP and no violation:

| Main video | Egress | Audio on time |
| --- | --- | --- |
| 300 kbit/s | 18.4%, 18.7% | 100%, 100% |
| 100 kbit/s | 22.3%, 22.6% | 89.5%, 89.5% |
| Slides, 60 kbit/s with large key frames | 22.7%, 20.8% | 92.4%, 87.7% |
| Audio only | 18.5%, 18.7% | 70.2%, 70.0% |

In the last row hardly any attendee on TCP gets audio. The bound of about 40% on TCP in the promises is calculated from that row.

## Details that failed first

| First version | What went wrong | Now |
| --- | --- | --- |
| Debt from the time before 900 attendees was repaid | All attendees on TCP lost 5 s of audio when the 900th joined. | It is dropped. The 2 points of margin repay it slowly. |
| Attendees were counted by their reports of the last second | After 1,000 joins in 1 s the count stayed near 750 for another second. | Members count, up to twice the reports. |
| Smoothed rates, and credit while a debt was repaid | 24.8% when half of the audience left. | Rates shrink with the count at once: 20.7%. |
| A limit whenever there was debt | In a model, it held back a meeting at the reference rate whose smoothed delivery lagged. | None while the regions' own budgets are together under the cap. |

The threshold is 900 because counts lag. It must last 5 s to be remembered, because a failover counts attendees twice for up to 2 s.
A region that cannot reach k others uses only one part in k + 1 of the remaining regions' surplus, since those may be using it too.

## 1,000 joins in a run of 5 s

`TestThousandJoinsCauseAtMostOneKeyFrameRequest` had been eased from 50 kbit/s and 5 s to 200 kbit/s and 6 s, because it broke the cap
(28.5% on 7a7f914). Of that, 9 points were control and 13 went to attendees on TCP. The limit now starts within a second of the last join,
the share is under 25%, and the test has the harder workload again. Some attendees on TCP get no audio in the last second.

## Cost at the reference rate

With 1,040 attendees in six regions, no limit started in `few-agents`, in `starved-region`, or when 1,020 joined within 1 s. That last run
gave the same figures as before, first audio and first video included. A heartbeat is about 12 bytes longer.
