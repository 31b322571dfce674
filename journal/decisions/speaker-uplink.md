# The speaker's uplink

## Problem

A speaker sends 1.4 Mbit/s twice, with key frames of 36 kB and at times 300 kB. Audio must not wait behind
them, the rate is unknown, and every millisecond is taken from the mesh.

All figures are simulated: 120 s, one seed, from capture to the manifest in the speaker's region, where the
path takes 14 ms. The link changes after 3 s. The harness left out the access delay of the downlink in these
runs, so round trips were 4 to 20 ms shorter than the link model's, and the longer route was one-way.

## Options

A delay-based window, clocked by acknowledgments, was the start: it sends a key frame at the link's rate without
knowing it. It was fine on the reference link, and wrong in several ways elsewhere.

| Change | Case | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Pace the window over a round trip | 2.5 Mbit/s, audio p99 | 95 ms | 124 ms | No. Pacing counted as being limited, and inflated the window. |
| Stop second video copies at a 40 ms queue | 2.5 Mbit/s, main p50 | 69 ms | 35 ms | Yes |
| One-way delay, and a target that rises with the backlog | Mobile link, main frames over 300 ms | 100% | 1.4% | Yes. It costs audio 40 ms on a link that is really too slow. |
| Shrink for loss only above 7% | 5% loss, main p99 | 122 ms | 359 ms | No. The average often crossed 7%. |
| The same above 12%, over 128 chunks | The same | 122 ms | 66 ms | Yes |
| Learn the delay that remains at the least window | Uplink 96 ms longer and 5% loss, main over 300 ms | 42% | 1.5% | Yes. It costs audio about 45 ms at 500 kbit/s. |
| Subtract the feedback's excess delay | 20 ms jitter, main over 300 ms | 40% | 1.6% | Yes |
| Spool resends yield to waiting live media | 1 Mbit/s with a 30 ms queue, audio over 300 ms | 13% | 0 | Yes |
| One audio copy whenever main video is shed | 1 Mbit/s, worst audio | 156 ms | 256 ms | Only when thumbnails are shed too |

The worst wrong guess was that round-trip time above its minimum is our own queue. With 8 ms of jitter each way
it is always above 30 ms, so a 5 Mbit/s mobile link carried no main video at all. The reference scenarios do not
show it.

Reordering by 15 ms also closed the window, since a packet counted as lost after 5 ms. It is still sent again
then, but shrinks the window only if it is missing 30 ms later.

## Result

| Uplink | Audio p50, p99 | Main p50, p99 |
| --- | --- | --- |
| 20 Mbit/s, 0.2% loss | 15, 33 ms | 24, 34 ms |
| 20 Mbit/s, 5% loss | 15, 33 ms | 28, 65 ms |
| 5 Mbit/s, 1% loss | 21, 59 ms | 30, 91 ms |
| 5 Mbit/s, 20 ms delay, 8 ms jitter | 52, 90 ms | 65, 187 ms |
| 2.5 Mbit/s | 27, 86 ms | 35, 167 ms |
| 1 Mbit/s | 77, 136 ms | Shed; thumbnail 100, 203 ms |
| 500 kbit/s | 266, 338 ms | Shed, and most thumbnails too |

At 500 kbit/s, audio, pings and the spool's polls alone nearly fill the link. The first key frame after a drop in
capacity delays audio once, by about 120 ms at 2.5 Mbit/s.

## Below 500 kbit/s

The window governs only video. Two copies of audio (166 kbit/s), pings to three servers (77), polls (55 to 110) and the least rate of
resends (64) exceed 300 kbit/s by themselves, so a deep queue stayed full and every audio chunk was late. The speaker now detects a
narrow uplink, and cuts that traffic to about 140 kbit/s.

Audio chunks over 300 ms, of 1,200 from 5 s after the change, before and after (one seed):

| Uplink | Queue of 30 ms | 100 ms | 800 ms | 2 s | Thumbnails at 800 ms |
| --- | --- | --- | --- | --- | --- |
| 150 kbit/s | 571, 322 | 476, 253 | 1,200, 1,200 | 1,200, 1,200 | 0%, 0% |
| 200 kbit/s | 401, 114 | 404, 19 | 1,200, 3 | 1,200, 1,089 | 0%, 0% |
| 300 kbit/s | 130, 1 | 142, 0 | 1,200, 0 | 1,200, 0 | 0%, 40% |
| 400 kbit/s | 13, 0 | 64, 0 | 1,011, 0 | 954, 0 | 0%, 100% |
| 500 kbit/s | 21, 9 | 18, 0 | 50, 0 | 1, 0 | 4%, 100% |

What failed:

- **A standing queue alone as the signal.** The first key frame causes one at 1 Mbit/s too, where the single copy then delayed a lost
  chunk to 175 ms. The rate at which media arrives through the queue tells the two apart.
- **Pausing video for 2 s after a loss of audio while thumbnails do not fit.** It saved the audio at 150 and 200 kbit/s behind short queues
  (0 to 9 late). But the pause itself made the thumbnails late, so it never ended: 400 kbit/s carried 0% of them instead of 100%.
- **Leaving video to the window.** Its least size and the delay that it takes for foreign kept a queue of 200 ms, through which a lost
  chunk of audio came too late. Holding video back by the queue above its recent minimum did little at first, because the window grew
  meanwhile and then released a burst. With the window held too, audio at 300 kbit/s has 172 ms at p99 instead of 294.
- **150 kbit/s behind 800 ms, and 200 kbit/s behind 2 s,** still lose nearly all audio. The first key frame fills the queue, the round trip passes the timeouts, and the speaker
  tries TCP, whose probes keep the queue full.
