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

So the count of lost messages and its memory stay. A speaker switch still overflows this link.

## One limit for the site

A trace of the link showed 300 to 900 kB/s offered to its 387 kB/s for the whole run, while under 2% of main video played. An entry that lowered its level passed main video
to a child, which became another entry without pacing. Members that had lowered theirs rose again after padding over the LAN. One member at the full level keeps the link full.

- A congested site is limited to the level that two successive entries, or a quarter of its members with video, have fallen to. Demotions are paced, and move no child.
- The entry of audio probes for the rate of two copies. A pass lifts the limit. Otherwise it lasts 60 s, doubling up to 16 minutes.
- In a congested site a stripe enters at the member that brings in the most, and an entry that may not supply does not count as the site's copy.
- Rescues are suspended for 10 s in sites of every size.

The office of 360, before and after. The seeds 1 to 4 were used for tuning, and 103 showed the last two corrections.

| Seed | Office's audio | Office's picture | Region's audio from 17 s on | Its worst second from 7 s on |
| --- | --- | --- | --- | --- |
| 101 | 96.9%, 98.4% | 37%, 81% | 99.63%, 100.00% | 97.0%, 99.9% |
| 102 | 93.2%, 91.5% | 31%, 56% | 98.30%, 100.00% | 91.0%, 76.2% |
| 103 | 99.6%, 97.8% | 54%, 79% | 99.95%, 100.00% | 99.3%, 99.9% |

So the lasting losses end, but those around the departure of the relays do not, and they were larger on two of these seeds. Each expiry of the limit overloads the link again for some seconds;
no run was long enough to measure that. In a wide office of 80 whose laptops are all throttled for 9 s, main video is whole 6 to 8 s after the throttle, as before, and agents reach 80% of it 3 s later.

| Step, on the seeds 1 to 3 | Region's audio from 17 s on | Why it was changed |
| --- | --- | --- |
| No limit | 99.2%, 98.3%, 99.5% | |
| A quarter of the members; lifted by a probe of 1.2 copies | 95.5%, 97.9%, 99.95% | That padding passes a link that key frames overflow. Unused branches took 10 s to drain. |
| Two entries, pruned branches, one entry | 99.5%, 99.3%, 99.6% | Several entries probed, and took each other's padding for an overload. |
| Both triggers; one probe of two copies | 99.98%, 97.4%, not run | A ramp that its sender ended early counted as passed. |
| Only a whole ramp passes; suspension of 10 s | 100.00% each | On seed 103 the picture fell to 3%: an entry without children blocked every other copy, and those left at the audio level hid the quarter. |

The choice of the entry was not measured alone.

## The response to a full link

If a key frame overflows the queue of a site's link, the entry has its suppliers pace video. The link counts as full when an eighth of the members lose messages, or the entry of an untested link does.
The cell then tells the other members to ask it for nothing for 10 s, and adds no copy of video until padding passes or a minute is over.

If two successive entries or a quarter of the members of a congested site lower their level, the tracker limits the whole site to it.
The limit ends when padding at the rate of two copies reaches the entry, or after a minute, which doubles with each recurrence.
