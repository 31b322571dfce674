# Offices, stalls and real congestion on c9cce996

All figures but the last section's are simulated, on seeds that nothing was tuned on, with the flags of `scenarios/sets/full.yaml`. `stalls-cluster` has 4,000 pages, as its target says.
No run had a violation, except the `audio_stall` of `stalls-go-live`, which no design avoids.

| Scenario | Figure | Target | Seeds 701, 702, 703 |
| --- | --- | --- | --- |
| `office-wifi` | Office's main video | 96% | 98.4, 97.8, 97.5% |
| | Its audio; egress | 99.9%; 5% | At least 99.978%; at most 3.3% |
| `policed-udp` | Office's main video | 85% | 86.7, 91.5, 94.1% |
| | Visitors'; homes' | 85%; 97% | At least 91.3%; 99.99% |
| `starved-udp` | Longest audio gap | 3.5 s | 3.0, 2.9, 3.1 s |
| `full-office-relay` | Office's main video; longest audio gap | 93%; 3.5 s | 98.2, 95.4, 95.2%; at most 0.06 s |
| `stalls-laptops`, 600 pages | Main video | 99.2% | **99.05, 98.95, 99.17%** |
| | Collateral audio loss | 0.002% | 0.0001, 0.0007, **0.0037%** |
| | The same from 10 s on | | At most 0.0011% |
| `stalls-cluster` | Main video | 95% | 97.1, 97.0, 95.7% |
| `stalls-go-live`, 750 pages | Collateral audio loss in the worst second from 10 s on | 1% | 0.01, 0.06, 0.73% |
| `all-browsers`, 600 in Oceania | Good sessions | 99% | 99.3, 99.3, 99.8% |

**`stalls-laptops` is missed.** The prototype's means of three seeds were 99.0% and, from 10 s on, 0.001%. These are 99.06% and 0.0005%.
15% of the pages stop for 3% of the time, which is 0.45% of main video, and then wait a mean of 1 s for a key frame, which is 0.5%. So 99.05% is the bound while a page cannot decode what it has missed.
That needs frames older than the 800 ms after which video is skipped, and a retention of about 2 s at every supplier instead of 880 ms. It was not built.

## Real congestion

The release has the same model of SCTP here. Each cell has seeds 701 and 702.

| Scenario | Figure, % | 1b181d26 | c9cce996 |
| --- | --- | --- | --- |
| `locked-offices` | Main video | 99.96, 99.95 | 99.97, 100.00 |
| | Egress | 1.14, 1.08 | 1.11, 1.13 |
| | Good sessions | 80.5, 73.5 | 82.7, 80.7 |
| `not-a-lan-browsers` | Main video | 92.9, 93.5 | 94.8, 93.7 |
| | Good sessions | 17.7, 62.3 | 53.4, 66.9 |
| `deep-cascade` | Picture | 87.6, 63.8 | 90.9, 90.7 |
| | Audio | 99.56, 98.59 | **99.44**, 99.76 |
| `congestion-cascade-browsers` | Main video | 99.26, 99.61 | **98.75**, 99.57 |
| | The same from the first fault on | 99.27, 99.43 | **99.18**, 99.49 |
| | Good sessions | 15.7, 26.2 | **12.5, 11.9** |

Most of the first seed's deficit in `congestion-cascade-browsers` is its first second, at 80% against 97%: the shortened warmup ends before the last pages have main video. Its good sessions were not traced.

Two earlier differences in good sessions are no faults of congestion control:

- **`not-a-lan-browsers`** had 57% and 41% against the release's 73% and 58%, on seeds 1 and 2 of 0fa9830e. Its picture was no worse in the full run. The bad sessions had their first audio after over 2 s, in the 600 joins of the warmup, where members that cannot relay are admitted last.
- **`one-megabit-browsers`** has a picture of about 99%, which is the threshold of a good session. With 300 pages, the release had 75% and 43% on seeds 1 and 2, and 0fa9830e 83% and 39%.

## Frozen relays in Chromium

`TestPagesKeepTheirAudioWhileRelaysFreeze -measure 30s -pages 4`, one run each on a busy machine. The planted build leased and requested no audio, and lowered its level after a stall of its own.

| Build | The others' audio | Main video after a freeze | Test |
| --- | --- | --- | --- |
| c9cce996 | 99.998% | 1.1 to 2.2 s, six freezes | Passes |
| Planted, for 25 s | 74.9% | 9.5, 5.2 and 1.0 s | Fails on both limits |

The short form in `make test` asks for 90% of the audio, which that figure would miss too. It has no limit for the video.
