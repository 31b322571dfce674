# A site's link and the path estimator

All figures are simulated, one run each.

## Problem

In `narrow_office_departures.yaml`, a key frame overflowed the 50 ms queue of the office's link. That is one gap of loss and no overload, so the entry asked for no pacing.
Its children reported starvation, and the tracker replaced it or added a copy whenever the count of lost messages had decayed. The tree was never improved, and reached 29 hops.

## Choice

- `pathrate.Queue` gives the rate at which an overflowing burst has left the queue. An entry on UDP has its suppliers pace video at that rate.
- A site that was congested gets no second copy of video, and no other entry for starving video.
- Subtrees of 30 or more move up as soon as no message is lost. A LAN is planned at 1.5 times its measured rate.
- A member of a LAN counts late chunks although it may not ask the server, so it falls to a level that plays.

| The office of 360 | Audio | Picture | Main | The region's worst second of audio from 17 s on |
| --- | --- | --- | --- | --- |
| Before | 92.1% | 26% | 2% | 91% |
| All but the pacing | 91.8% | 42% | 0% | 85% |
| All but the late chunks | 90.3% | 0.4% | 0.4% | 98% |
| All | 94.4% | 32% | 22% | 92% |

With the pacing, offices of 12 on 2.8 Mbit/s went from 2% to 40% of main video on one seed, and stayed at 9% on another. On 4 Mbit/s they need none.
A Wi-Fi campus of 1,100 that joins in 12 s is 6 to 7 hops deep and has 99.4% of its main video 12 s later. The other changes were not measured alone.

## What failed

- **One level for the whole site, from its entry's estimator.** After two entries had lowered their level, all members followed the second. Its padding then came
  over the LAN and passed at once, so the site changed its level every few seconds. The picture fell from 37% to 17%.
- **Suspending rescues for 10 s instead of 68 s,** again. The office's audio fell from 90.3% to 77.2% and from 95.4% to 93.9% on two seeds.

So the count of lost messages and its memory stay, and U12 and n-rescue1 are open. A speaker switch still overflows this link.
