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
