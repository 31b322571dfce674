# A speaker says when it sheds

**Problem.** Servers inferred shed main video from 3.5 s of undecodable frames, and only during the speaker's turn (n-delivery2, n-delivery4, n-picture1, n-picture3).

**Choice.** The speaker knows whether its queue is late or dropped. It reports a layer that is unusable for 1 s more than usable while the thumbnail passes. The forwarder adds
the regions whose link it limits, and repeats a notice. The layout keeps only the hold after a relapse. A report at the first dropped frame was rejected without a trial:
one large slide above the rate limit would replace the screen.

All figures are simulated.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Notices | First turn on 600 kbit/s | No picture for 4 to 8 s | 15 frames/s from 1 s on |
| A chunk whose payload the server has is sent as a reference | One layer, key frames of 78 kB, 2 Mbit/s | Two thirds of main video lost | None |
| Behind a queue, such a chunk waits for the other's acknowledgment | The same at 1.7 Mbit/s | 385 of 390 frames lost | None |
| A thumbnail of copies never replaces main video | Key frames of 36 kB at 1.45 Mbit/s | 0.5 frames/s | 25; 17 at 1.3 Mbit/s and 9 at 1.2 |
| No rise to a level whose picture is a substitute | Picture in the 5 s after a shed turn, 2 of 8 attendees on 900 kbit/s, seeds 1 to 4 | 81% to 93% | 93% to over 98% |
| Nor until the measured cost has forgotten the substitute | The same | | Over 98% in all |

The last case confirms half of the hypothesis of n-picture3: narrow attendees rose to the full level. A freeze of their wide neighbors did not show.

**What failed.** Counting every interruption as shedding replaced the video of an encoder that only ignores key frame requests.

**Open.** Behind a backbone of 700 kbit/s, 6 of 16 seeds show 104 to 138 of 150 frames (n-delivery6).
