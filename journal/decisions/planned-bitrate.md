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
