# Audio from any neighbor

A stalled relay interrupts its subtree. The server can lease the audio, but at Go live it has only its floor, which rescues 5% of 13,000 pages ([n-golive1](../bugs/n-golive1-stalled-machines-at-full-size.md)).
A page at full quality already has five to seven suppliers, and each of them holds the manifests.

**Choice.** Every ticket allows a lease of the manifests. An attendee whose audio is overdue asks one more neighbor in each round trip, up to three, until its planned supplier has caught up.
A member with fewer than three suppliers, as on a LAN, gets idle links from the tracker. Those are ordinary consumers, so the audit after a removal closes them.
A supplier accepts 16 of them, so that its list of consumers fits a packet.

All figures are simulated, one run each. This is the audio that running pages missed from 10 s after Go live, in `stalls-go-live` with 825 pages:

| Option | Missed, % |
| --- | --- |
| No leases | 6.9 |
| Leases without idle links or a second path | 0.91 |
| Leases and idle links | 0.07 |
| The same, also for gaps behind the newest manifest | 0.13 |
| Leases, idle links and the relays' second path | 0.05 |

A prototype also leased video. That raised the video loss of healthy pages from 0.04% to 0.11%. Three permanent paths matched the leases, for 24% more upload.

## The permanent second path

For audio it is no longer needed, so `mesh.second_audio` is gone. `always` had played less audio at Go live than the default, 50% against 59%.

The guess that relays could do without theirs was wrong. A relay forwards no chunk before its manifest, and a lease starts 80 to 130 ms late, which is early for audio and late for video.

| Main video, % | With the relays' second path | Only for distant seeds, or for all seeds |
| --- | --- | --- |
| `wifi-everywhere`, 500, two seeds | 99.94, 99.96 | 99.82, 99.93 |
| `rescue-storm-browsers`, 400, two seeds | 99.95, 99.83 | 99.89, 99.69 |
| `all-browsers`, 400 | 99.99 | 99.98 |

It costs about 1% of the upload, and stays as a part of video. A site's standby uses the same stripe.

## What went wrong

- Behind a deep queue, manifests are late and still arrive, and the lease doubled them: 86% of the audio at 600 kbit/s. The delay now counts from the last arrival, and a narrow downlink leases nothing.
- A source that repeated the newest manifest, or sent late ones, counted as working and held back the server's lease. Only a new and timely manifest does.

## Other effects

| | Without | With |
| --- | --- | --- |
| An office of 400 on 4 Mbit/s loses its relays (U12): audio, five seeds | 82% to 98%, mean 91.1% | 92% to 99.6%, mean 97.5% |
| `deep-cascade`, 300: audio, two seeds | 99.4%, 99.0% | 99.6%, 99.7% |

Each idle link is one more peer connection, with a STUN keepalive every 10 s. One that fails to open is not replaced until its peer leaves or moves. The processor time of real pages was not measured.
