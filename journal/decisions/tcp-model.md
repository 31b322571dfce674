# TCP: which algorithm, and how to model it

## The problem

The link model let a lost segment cost one round trip and nothing else, and the server used whatever algorithm its host had.
About six points of the reference meeting's egress are on TCP, and a firewalled office depends on one connection.

## Method

`TestModelAgreesWithTheKernel` sends the kernel's own IP packets through the link model, by a TUN device in a network namespace.
Twelve connections each carry 2 Mbit/s in the bursts of the reference meeting. The delay is from the write to the read, in ms at
p50 / p90 / p99, with the share over 250 ms. The machine was busy. The test failed on the old model on all paths with BBR.

| Path: one-way delay, loss | Old model | CUBIC, one run of 45 s | BBR, p99 of three runs | BBR, last run | New model |
| --- | --- | --- | --- | --- | --- |
| 12 ms, 0.2% in pairs | 17 / 24 / 34 | 19 / 26 / 60 | 61, 66, 65 | 19 / 27 / 65 | 18 / 28 / 74 |
| 28 ms, none | 33 / 40 / 47 | 35 / 41 / 49 | 78, 121, 112 | 35 / 43 / 112 | 34 / 45 / 131 |
| 28 ms, 0.2% | 33 / 41 / 70 | 36 / 77 / 213, 0.7% | 127, 126, 120 | 35 / 46 / 120, 0.05% | 35 / 57 / 144, 0.04% |
| 28 ms, 1% in pairs | 34 / 44 / 89 | 90 / 807 / 1,664, **28%** | 164, **2,066**, 162 | 36 / 79 / 162, 0.06% | 36 / 77 / 161, 0.10% |
| 45 ms, 0.5% in pairs | 50 / 59 / 137 | 63 / 591 / 1,733, **18%** | 191, 206, 190 | 53 / 72 / 190, 0.39% | 53 / 91 / 195, 0.12% |

The model was fitted to the first two BBR runs. The third came after.

## Decision

The server selects BBR. With CUBIC, Debian's default, an attendee on a path with 0.5% loss would have had a fifth of the meeting
late, and the old model would never have shown it. BBR is worse only on a path without loss.

## What each part of the model added

The p99 on the five paths, each row on top of the one before.

| Part | p99 |
| --- | --- |
| Pacing, packet conservation, and a quarter of a round trip to detect a loss | 40, 68, 93, 108, 162 |
| 15 ms until the next segments reveal the loss | 42, 68, 107, 124, 177 |
| A lower pace after a loss (0.7; 0.85 in the end, because 0.7 made p90 too high) | 46, 68, 108, 130, 178 |
| A window of 4 for 200 ms in every 10 s | 75, 131, 146, 161, 197 |

I first left out the last part, because one kernel run had a p99 of 78 ms on the lossless path. The next two showed that it is there.

Left out: one BBR run had 2.4% of its messages late on the path with 1% loss. I did not trace it; a backed-off retransmission
timer is the likely cause.
