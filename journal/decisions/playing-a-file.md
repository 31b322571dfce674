# Playing a file

**Problem.** A prepared video took an extra link, an agent and ffmpeg.

**Choice.** The speaker's page plays the file in a video element, and sends that in the position of a shared screen. Marks, dating, the spool and the layout are then those of a screen, so the on-air rule needed no new case.
Only the encoder differs: 30 frames a second at a camera's size, where a screen has 15 at 1080p. Sending the file's own frames was rejected without a trial, since their bit rate, key frames and B-frames are arbitrary.

## The sound

Chromium, with a flash and a tone once a second, on two cores of a machine at a load of 50 to 100.

The audio track of `captureStream` was silent when the same element was shared a second time. `createMediaElementSource` pulls the sound in the graph that feeds the encoder, so the element's clock follows what is sent.
With it the picture follows the sound by 0 to 41 ms in the recording, and by -6 to 43 ms where it reaches an attendee's video element. Its cost is that the player's volume applies to attendees, and the card says when it is muted.

## A late picture that was not the file's

The test found the picture -294, 222 and 490 ms from the sound in different runs, and once scattered over a whole second. My guesses were the queue of `captureStream`, a lack of processor time, and a background tab. All were wrong.
Measuring at four points showed that the frames reached the attendee's video element on time, and that the element presented them late. The test's period of 1 s had hidden how late.

A camera does the same after its speaker was backstage for 3 s, while the main tile is hidden. It lasted for all 90 s of a run.

| The hidden tile | The element's lag |
| --- | --- |
| `display: none`, as before | 1.5 to 1.7 s in three runs |
| The same, and every frame has the timestamp 0 | Still late |
| The same, and `pause` and `play` afterwards | 4.3 s |
| `visibility: hidden` | 1.4 s |
| The same as before, and the track is attached again | Under 0.2 s. It was rejected, since it would lose a still slide until its next key frame. |
| **`opacity: 0`** | Under 0.2 s |

Only the attendee's main tile has that rule. The monitors of speakers and producers hide their tiles in the same way, and were not measured.

## What the first tests found

- The content security policy refused `blob:` media, and the page reported that as a format that it cannot play.
- Chromium plays the sound of a file whose video codec it lacks, without an error. The page checks the picture's width.
- The card took the focus at the next render, up to 100 ms later, so Enter on **Join** started the preview instead.

## Producers

A producer's token has no speaker ID. A server signs a guest's token for them, whose subject derives from their pseudonym. It first logs a `move_backstage` for that subject, so that the page starts off air, and a removal of the
producer finds it. Every server repeats that search each second, for a removal from the other side of a partition. Letting a server sign a speaker's token with the producer's own subject was rejected: a stolen server key could then name anybody.

**Not done.** Firefox and Safari were not run, nor a hidden tab. A reload closes the file, since a page cannot open it again by itself.
