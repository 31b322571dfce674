# Narrow and missing links between regions

## Problem

The backbone assumed wide links. In `backbone`'s test, two speakers (2,800 kbit/s) on a link of 2,000 kbit/s with a 500 ms queue
delivered no audio on time and 39% to 70% of the shown video, and repairs raised the sending rate to 3,600 kbit/s. A forwarder without
a link to a region sent into the void, although a sibling had that link.

## Narrow links

Each server controls its own share, with one limit for each class of video. The classes have rising delay thresholds, which orders them
across servers without a shared rate. One rate for each server was rejected: the forwarders of a shown and an unshown speaker would
split the link evenly. All figures are from `go test ./internal/server/backbone`, on a link of 169 ms.

| Step | Result |
| --- | --- |
| Halve on excess, grow whenever the queue is short | Useless parts of the unshown video kept the link full, and key frames overflowed it: 98.6% of audio at 2 Mbit/s, 88% at 1 Mbit/s. |
| Grow only after 2.5 s without excess | Worse for the picture, 77%. The first queue, which unshown video had built, limited the shown video, and its own key frames kept it limited. |
| Pause shown video the first time, and limit it only the second; thresholds of 200 and 280 ms instead of 130 and 180 | All audio and shown video at 2 Mbit/s. At 1 Mbit/s 97% to 98% of audio, since halving took 4 s to reach a rate that fits. |
| Drop the limited main video to zero | 91% at 1 Mbit/s. Six pairs of growth constants gave 96% to 99%, with no trend, so the constants were not the cause. |
| Probe with small bursts and a third of the threshold | 95% to 98%, and the picture did not return. Requests for the shed chunks went to the other servers, whose resends took the link. |
| Siblings send no lower class while one sheds shown video | At least 99% from 0.9 to 1.3 Mbit/s, and the picture returns. Chosen. |

What remains: at 1.6 Mbit/s, where the picture nearly fits, 96.9% of audio is on time. A key frame alone fills that link for over 200 ms.
Pacing video behind audio would remove it, and needs an estimate of the link's rate for the whole region.

Loss limits only unshown video, because 20% of random loss on a wide link must not cost the picture. On a link of 10 Mbit/s with a
30 ms queue and 12 speakers, that raised the shown video from 91% to 98.6%.

## Missing links

Each sibling could send the first copies for the regions that the forwarder lacks. But two servers with different views would then send
two copies, or none. So the forwarder alone decides, and hands the message to the sibling, which never passes it on.
