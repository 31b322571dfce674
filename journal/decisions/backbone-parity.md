# Backbone: parity, resends and failover

All figures are simulated, on the link model, with the harness of `internal/server/ingest`: one speaker with the
reference media, alone in its region, 14 ms from its servers. That is the smallest budget a direction can
have. "Late" is more than 300 ms from capture to the other region's manifest.

## Problem

A resend takes three crossings. On the 169 ms link it arrives about 540 ms after capture: audio is lost, and
video stalls. Parity and resends may use 15% of the payload plus 100 kbit/s, and a failed server must cause
neither a gap nor a second copy.

## Loss

169 ms link, 300 s, one seed: 14,950 audio frames and 8,970 main frames.

| Loss | Parity | Audio lost | Main late | Of those, never playable | Parity + resent payload |
| --- | --- | --- | --- | --- | --- |
| 0.1% | off | 14 | 42 | 0 | 0.3% |
| 0.1% | on | 0 | 0 | 0 | 16.8% |
| 0.1%, bursts of 3 | off | 17 | 20 | 0 | 0.3% |
| 0.1%, bursts of 3 | on | 0 | 9 | 0 | 16.8% |
| 2% | off | 297 | 806 | 0 | 5.5% |
| 2% | on | 0 | 104 | 0 | 17.0% |
| 2%, bursts of 3 | off | 261 | 391 | 0 | 5.2% |
| 2%, bursts of 3 | on | 19 | 344 | 55 | 17.1% |

The limit here is 22%, and wire bytes are 1.35 times the payload against a limit of 1.49. With parity at 0.1%,
audio reaches the manifest after 186 ms (p99 204) and main video after 198 ms (p99 211). The links account for
183 ms; the rest is the manifest interval.

XOR does little for video under bursts, and in the last row it loses frames that resends alone deliver. Parity
left no budget for repeated requests; see `bugs/n-backbone2-parity-starves-retries.md`. Reed-Solomon was not
built. The budget pays for one parity chunk in about eight, so a burst of three needs a group of 24 chunks,
which is 170 ms of video and half of what a resend costs.

## Audio parity comes from the backup

Considered: parity from the forwarder, and a forwarder that alternates per chunk. The first dies with the
forwarder. The second halves the damage, and still needs parity from the other server. Chosen: the backup sends
the XOR of each chunk with its predecessor, to another receiver. From any one chunk the chain restores all
later ones with no added delay, so the forwarder's death is invisible.

## Receivers rotate per frame

With one receiver per stream, its siblings learn of a gap only after the sender has switched: detection plus four
crossings, about 800 ms, when the chunks have expired. With rotation they see it at the next frame.

Twenty power losses each, 0.1% loss, frames per failure:

| Failed server | Link | Audio missed | Main late (median, worst) | Never playable |
| --- | --- | --- | --- | --- |
| Receiver | 43 ms | 0 | 0, 0 | 0 |
| Receiver | 169 ms | 0 | 5, 8 | 0 |
| Forwarder | 43 ms | 0 | 0, 1 | 0 |
| Forwarder | 169 ms | 0 | 4, 6 | 0 |

## Retries

On a long link, the answer to a retry after one round trip has expired, so retries go out before the first
answer. With one early retry and no parity, 2% loss left 35 frames unplayable; with two, none.

Failure: when a key frame went to a dead receiver 5 s after the start, the retries fetched it twice and emptied
the budget, and 30 frames were unplayable. A retry of more than three chunks now needs the same reserve as
video parity. The first attempt must then not fall to the dead server, so a sibling that has missed one
heartbeat is not chosen as the requester.

## Clock offsets

The fault campaign found audio played at 570 to 585 ms. A speaker's first clock samples had crossed a standing
uplink queue, so half of it went into the offset and capture times were too late; 102 ms in the regression
test. Translation now subtracts the part of the error bound above a margin. An early time costs only slack.
