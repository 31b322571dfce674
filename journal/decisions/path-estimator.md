# Finding the rate of a path

## Problem

A downlink counted as overloaded after 300 to 450 ms. At 2.1 Mbit/s into 600 kbit/s the queue grows by 2.5 s in each second, so audio was late by then.
Without a neighbor, the only way back was a trial of real video after a hold of up to two minutes. TCP cannot withdraw such a trial.

## Design

`link/pathrate` has three parts.

| Part | Tells | Used by |
| --- | --- | --- |
| `Queue` | The delay that all flows share, and a **surge**: a queue that grows in several steps, or overflows. | Attendees, WHEP viewers |
| `Ramp` | Whether a rate fits. Trains of padding at that rate double in length, so the first that fails has at most twice the tolerated queue. | Attendees, WHEP viewers |
| `OverflowDetector` | Whether loss grows with the rate. Key frames are the probes. | The backbone |

A surge only pauses video, which suppliers hold back. A false one therefore costs no frame, and it can be declared after 50 ms. The level falls when the surge lasts or recurs.
An attendee requests each 20 ms of padding by itself, so a supplier keeps no state, and padding ends when the requests do.

The windowed detector of [narrow-downlinks.md](narrow-downlinks.md) stays, for policers and slowly growing queues. So does a backoff for falls that padding does not explain,
because video that overloads the processor passes every ramp. A [site's line](site-line.md) uses it only for pacing, and the speakers' uplinks do not.

## Results

One attendee's downlink narrows for 11 to 13 s in the simulator, with a queue of 60 or 400 ms. Each cell is the lost audio in milliseconds: median and worst.
Before: seeds 1 to 6, in a meeting of 10. After: seeds 21 to 25, in a meeting of 5. Only the last change on TCP followed their first run.

| Attendee | 400 kbit/s, before | After | 600 kbit/s, before | After | 1 Mbit/s, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Agent, UDP | 390, 1,280 | 40, 260 | 200, 740 | 0, 100 | 120, 680 | 0, 100 |
| Agent, TCP | 970, 10,360 | 550, 2,000 | 450, 2,860 | 0, 680 | 100, 580 | 40, 400 |
| Page, UDP | 1,080, 7,160 | 150, 280 | 380, 1,760 | 160, 260 | 280, 1,480 | 70, 160 |
| Page, TCP | 970, 10,200 | 890, 1,360 | 470, 6,480 | 0, 760 | 20, 2,280 | 10, 460 |

86 of 120 runs lose under 200 ms, against 51 of 144. Main video is back within 5 s in all 120, against 140 of 144.

`TestPageOutlastsANarrowDownlink -measure 110s` narrows Chromium's link to 600 kbit/s with a queue of 200 ms. The speaker is 169 ms away, which halves the audio's slack.
These runs precede that last change, at a load of about 100 on 32 cores. In a later one the unshaped page itself lost seconds. Main video returned after 1.2 to 4.8 s in all 11 cycles. In the 8 cycles in which an unshaped page lost under 40 ms:

| Transport | Lost audio, ms |
| --- | --- |
| UDP | 0, 0, 1, 5, 39, 230, 313, 386 |
| TCP | 0, 134, 185, 214, 372, 433, 608, 953 |

A WHEP viewer in Chromium had main video 1.7 to 4.2 s after its link widened, in 22 runs.

## Each change

| Change | Case | Before | After |
| --- | --- | --- | --- |
| 100 ms of silence on TCP pauses video, and a pause lasts until the queue has drained | Page on TCP, narrowed at a key frame; the meeting also went from 10 to 5 | 4.8 and 6.5 s lost | 0.8 and 0.9 s |
| A surge after 50 ms instead of 80 | Agent on TCP, 400 kbit/s, four seeds | 800, 360, 400, 2,040 ms | 800, 100, 180, 1,820 ms |
| Padding that waits in SCTP counts as refused, and takes a video association | Page, 1.5 Mbit/s | 520 ms | 0 |
| The largest step of delay is no growth | `TestLongerRouteLowersNoLevel` | 84% of main video | Over 95% |
| A surge is measured from the last packet without delay | Chromium on TCP, median | 1,080 ms | 290 ms |
| On TCP, one sustained surge lowers no level | Wide link with 0.3% loss, six seeds | 94% to 100% of main video | 100% |
| A pause with loss ends later. Rejected. | Pages, 24 runs | | One better, one much worse |

## Wrong guesses

- **A surge can lower the level at once.** BBR's 200 ms at four segments look the same.
- **Packets arrive one by one on TCP.** The simulator has one message in each segment. A browser delivers a whole frame as one message, so the delay rises in steps of 50 to 80 ms.
  Only the real page showed that.
- **Padding with the SSRC 0 gets transport-wide feedback.** None reached the gateway. Padding now takes sequence numbers of the main track.

## What remains

TCP must deliver all that it accepted before the pause. A key frame of 36 kB alone takes 480 ms at 600 kbit/s. A limit on unacknowledged video at the server would bound that,
and would slow every seed's key frames. It was not tried.

## The backoff and the picture

The backoff spared the picture only until a test for full quality had failed. A link that alternated between 250 and 700 kbit/s therefore stayed at audio for 4, 12 and
then more seconds, up to two minutes. It now never holds back a picture that padding has confirmed. A test that ended too early to measure a rate also skipped the test of the next
level, which cost 1.1 s each time; the known capacity now stands in. The backoff stays for higher levels, since video that overloads the processor passes every ramp.
