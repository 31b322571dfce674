# The bit rate that the mesh is planned for

The trees are built before the meeting goes live, when no media can be measured. The tracker assumed 1.2 Mbit/s, so at 2.5 Mbit/s every relay was booked twice over at the start.

The setting `speaker.bitrate` now gives the rate that publishers are asked for, the rate of rehearsals, the initial cost of a stripe and the number of stripes.
`bench` takes it from the scenario, as it does the number of thumbnails. Measured rates still replace the cost after 5 s.

A declaration by each speaker was rejected. Publishers send what they are asked for, attendees can arrive before any speaker, and a cell cannot change its number of stripes while it runs.

Simulated `town-hall`, Oceania at scale 0.4, seed 11, 45 s after a warmup of 30 s, one run each:

| Plan | Egress | Main video | In the worst second after going live |
| --- | --- | --- | --- |
| 1.2 Mbit/s, 4 stripes | 9.6% | 94.1% | 75% |
| 2.5 Mbit/s, 4 stripes | 10.3% | 92.9% | 86% |
| 2.5 Mbit/s, 8 stripes | 8.2% | 95.9% | 92% |

Audio fell from 99.99% to 99.90%, nearly all of it in the class on TCP at going live. Most of the remaining video loss was in offices and on mobile links.

## Buffers and bursts

An attendee's share of rescues and its TCP queues are now a duration of its whole stream (`Speaker.GetStreamBytes`), with the same bytes at the default rate.
Simulated at 2.5 Mbit/s: 400 attendees of `town-hall` behind a backbone of 135 ms and 0.5% loss go live, and lose their best uploaders and a server, within 24 s.

| Sizes | Main video, seeds 5 and 6 | Audio | Kept |
| --- | --- | --- | --- |
| Fixed | 84.6%, 86.6% | 99.49%, 99.82% | |
| Shares and TCP queues by duration | 86.1%, 91.6% | 99.49%, 99.67% | Yes |
| That, and the backbone's budget doubled | 87.3%, 91.4% | 99.54%, 99.77% | No: its credit already grows with the payload |
| That, and the data channels' backlogs times 1.7 | 85.8%, 87.0% | 99.64%, 99.85% | No: they are per stripe, and a higher rate adds stripes |

Two seeds differ by as much as the rows do, so the gain is not established.
