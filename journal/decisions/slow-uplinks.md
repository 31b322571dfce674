# The picture on uplinks of 1 Mbit/s

In `one-megabit-browsers` a relay has three children, so the picture needs about 50 seeds, and its key frames reach deep members late. Their rescues spend the budget,
and the backoff then halves the plan. On some seeds the cell stayed on its floor: 240 of 1,000 members had the picture, which earns no more than the floor.
All figures are simulated at full size, one run each, over 25 or 30 s: audio and picture on time, in percent.

| Change | Seed 12, one cell, before the budget paid for seeds first |
| --- | --- |
| None | 90.2, 57 |
| **Sampled measurements.** A cell sent about 90 packet trains a second. Now it sends three, and measures all again only when one uplink has become much faster. | 99.998, 96.8 |
| A key frame's manifest travels on the picture's tree | 99.6, 84 |
| Both | 96.9, 85 |

With the new order of payment and sampled measurements, the manifest raised that seed from 95.1 to 97.0. Other seeds then showed the floor as a stable state:

| Change | Seed 13 | Seed 14 |
| --- | --- | --- |
| Sampled measurements, as in all rows | 95.9, 44 | |
| The manifest | 86.5, 38 | 99.5, 74 |
| The manifest, and no backoff for seeds of audio and the picture | 99.999, 99.0 | 96.2, 31 |
| **Relays in the order of their delay** | 99.998, 99.0 | 99.94, 95.0 |
| That, and no backoff for those seeds. Rejected. | 99.999, 98.6 | 99.5, 92 |
| Relays in the order of their delay, and the manifest. Rejected. | 100, 99.6 | 99.3, 89 |

The manifest helps on some seeds and harms on others, probably because members learn of missing chunks sooner and ask for more rescues. With it,
`TestRegionOnWeakUplinksStartsAndRecovers/repeated_stalls` recovered too slowly and broke the cap.

The backoff looked like the cause and was not. Among equal uplinks the tracker had chosen by measurement noise, and a seed with a long access delay reaches
11 members within the lag target.

Agents gain from the sampling too: `one-megabit`, seed 31, went from 15.3% egress and 99.84% picture to 11.8% and 99.99%.

A third of the uplinks stay idle. Two stripes for the picture would use them, double the fan-out and halve a key frame's burst. That was not tried.

Two new seeds, over the whole scenario: seed 23 meets the target with 99.999% and 97.7%, and **seed 22 does not, with 96.1% and 51%**.
There the picture was near 96% until a third of the members moved to a second cell and back within 25 s. Why they moved is not known.

## Rescues of queued chunks, and the move to a second cell

A trace of seed 22 showed two causes.

- Each key frame drew 2.7 MB of rescues, of chunks that a working supplier was about to send. That left no budget for a change of speaker, and delivery fell to the floor.
- A cell without budget answers only pings. A conserving page pinged once a second and failed over after half a second, so a third of the pages left unasked for a backup without credit.

Seed 22, whole scenario, one run each. Every row from the third on has the ping.

| Change | Egress | Audio | Picture |
| --- | --- | --- | --- |
| None | 21.4 | 94.9 | 33.7 |
| Two stripes for the picture, with a fan-out of about 5. Rejected. | 21.9 | 88.7 | 37.5 |
| **One ping as soon as the primary is suspect** | 17.3 | 98.6 | 74.6 |
| Two stripes, with a fan-out of about 4. Rejected. | 16.1 | 99.76 | 85.6 |
| Repairs leave a further quarter of the pool's depth. Not needed with the last row. | 16.9 | 99.999 | 96.2 |
| `Cancel` for rescued thumbnail chunks | 16.3 | 99.99 | 93.7 |
| A rescue waits 200 ms while the supplier sends the same frame | 16.7 | 99.999 | 96.8 |
| That, and no deeper tree for the picture. Rejected. | 17.7 | 99.64 | 94.0 |
| **It waits while the supplier sends the same or an earlier frame, and `Cancel`** | 11.5 | 100 | 97.9 |

With the wait derived from the skip time, seed 14 had 12.4, 99.999 and 97.8, and agents on seed 31 had 10.1, 99.999 and 99.92.
The code cancels only chunks of the picture and of main video; these runs canceled the other thumbnails too, which few members received. As it is, it had 13.4, 100 and 99.2 on seed 41, together with earlier manifests for relays.
The wrong guess was that the burst was too large for the trees. The picture was late by a few frames, and rescuing those cost more than they earned.

## Thumbnails in a starved region

In India of `starved-region` the server feeds a fifth of the thumbnails itself. Rescues of queued key frames took a third of the budget at a higher priority, so those feeds had
gaps and decoded nothing. Thumbnails on time, in percent, for 840 agents with an eighth of the floor, over 15 s:

| Change | Seed 1 | Seed 2 |
| --- | --- | --- |
| None | 72.9 | 78.2 |
| Thumbnails wait for their supplier as the picture does, if the cell has no spare budget | | 80.9 |
| That, and low efficiency lowers the utilization only where upload carries main video | 89.4 | |
| The wait, and `Cancel` for thumbnails | | 88.2 |
| That utilization, and an unpaid thumbnail demotes its member. Rejected. | 73.4 | |
| Four stripes alone, where the utilization fell to 55% | 53.0 | |
| Four stripes with the three chosen changes. No default, since each stripe costs every page a link. | 96.1 | |

**The whole of India has 78.2% with the three changes (seed 3, 15 s), against a target of 80%.** With 99% of the uplinks at 1 Mbit/s it is under 50%, before and after:
a relay then has two children, and a seed reaches about eight members.
