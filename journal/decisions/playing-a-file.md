# Playing a file

**Problem.** A prepared video took an extra link, an agent and ffmpeg.

**Choice.** The speaker's page plays the file in a video element, and sends that in the position of a shared screen. Marks, dating, the spool and the layout are then those of a screen, so the on-air rule needed no new case.
Only the encoder differs: 30 frames a second at a camera's size, where a screen has 15 at 1080p. Sending the file's own frames was rejected without a trial, since their bit rate, key frames and B-frames are arbitrary.

## The sound

Chromium, with a flash and a tone once a second, on two cores of a machine at a load of 50 to 100.

| Source of the sound | Picture behind sound |
| --- | --- |
| The audio track of `captureStream` | -364 to -172 ms at an attendee. A second share of the same element was silent. |
| **`createMediaElementSource`** | 6 to 41 ms in the recording, and a median of 47 ms at an attendee, in 35 s |

The second pulls the element's sound in the graph that feeds the encoder, so the element's clock follows what is sent. Its cost is that the player's volume applies to attendees, and the card says when it is muted.

The first run with it showed 222 ms at the attendee, and I took that for a fault of the new source. The next run's recording had 19 ms, and the attendee's single samples ranged from 18 to 327 ms: its page lacked processor time.
With other tests on the same two cores they scattered over a whole second. So the test waits for three good samples in a row, which a constant offset never gives.

## What the first tests found

- The content security policy refused `blob:` media, and the page reported that as a format that it cannot play.
- Chromium plays the sound of a file whose video codec it lacks, without an error. The page checks the picture's width.
- The card took the focus at the next render, up to 100 ms later, so Enter on **Join** started the preview instead.

## Producers

A producer's token has no speaker ID. A server signs a guest's token for them, whose subject derives from their pseudonym. It first logs a `move_backstage` for that subject, so that the page starts off air, and a removal of the
producer finds it. Every server repeats that search each second, for a removal from the other side of a partition. Letting a server sign a speaker's token with the producer's own subject was rejected: a stolen server key could then name anybody.

**Not done.** Firefox and Safari were not run, nor a hidden tab. A reload closes the file, since a page cannot open it again by itself.
