# Shared screens

**Problem.** A screen replaced its presenter's camera, had no sound, and left the main picture whenever somebody else talked.

## Which stream carries the screen

| Option | Cost |
| --- | --- |
| A new kind of stream | `ChunkKey` has two bits for the kind. The presenter's uplink and the backbone would also carry a main camera that nobody sees. |
| The camera drawn into the screen | It covers text for good, and turns a still slide into moving video. |
| **Main video is the screen, and the thumbnail stays the camera** | One flag in the chunk header, which the layout and the export both read. Bit rates do not change. Attendees at thumbnail quality see the face and not the slide. |

## Large pictures

A 1080p screen full of 12 pt text is a key frame of 286 to 334 kB in Chromium, against 36 kB for the brief's camera. No setting brought it
below 210 kB. The first version sent it at once, and passed its browser test on loopback. That was misleading:

| Main video in `all-browsers`, 803 pages, 30 s, one run each | Main on time | Egress |
| --- | --- | --- |
| 300 kB key frames, 0.78 Mbit/s | 58.8% | 16.3% |
| 150 kB, 0.64 Mbit/s | 84.6% | 13.5% |
| 75 kB, 0.32 Mbit/s | 98.8% | 10.2% |
| Equal frames at 1.8 Mbit/s without a break | 99.93% | 7.5% |

The mesh is limited by bursts and not by the mean rate. So the page divides a picture into frames with `IsPartial`, each with its own live time, at 1.5
times the meeting's rate. The relay treats them as dependent frames. Only `DecodeFilter` and its three users know that they are one picture.
The last row stands for that pacing; the simulator does not run the page's code. Behind a real uplink of 3 Mbit/s the text stayed on screen at 1080p
in all 13 samples of 26 s. Sharpening a blurred key frame in steps was rejected without a trial: the text would blur at every key frame.

**Cost.** Such a screen arrives 1.2 s later than a small picture, and a pointer on it pauses for 1.6 s at each key frame, where it paused for 0.3 s on loopback.
The test's limit went from 1.5 to 2.5 s for that reason. Key frames take at most half of the rate, so they come about every 4 s.

**Legibility.** Tesseract read 96.0% of the characters of random words in an attendee's decoded picture, and 96.2% in the source.
A still picture is encoded again five times a second, which pushes it out of a decoder that buffers frames.

## Sound

The screen's sound is mixed into the speaker's one audio stream. A system's sound includes the page's own, and so backstage voices. The page takes it only
from a tab, or where the browser confirms `restrictOwnAudio`.

**A bug on the way.** The layout looked for the thumbnail to evict among empty channels too, and crashed both servers when a lone speaker began to present.
The tests had full channels or began with the screen. `TestOnlySpeakerGetsAThumbnailWhenPresenting` covers it.

## Waiting for a key frame

One run of 20 paused for 3.8 s, which is the interval of those key frames. With too few cores, 7 of 24 did, and each showed the speaker's worker stalled for 0.3 s or more.
The traces also showed two key frames in a row: the core repeated its request while the first was in the encoder. The first now answers both.
A switch to such a screen took 5.3 s. A server's request now waits only for credit, and not for the key frames' share of the rate.

## Key frames without a pause

| Option | Why not |
| --- | --- |
| A higher peak rate | 0.7 s needs 3.4 Mbit/s, above the downlinks that the full level admits. |
| Delay every frame by a key frame's time | The pointer would be 1.5 s behind the voice. |
| Repeat the last key frame and its successors | The chain grows by 5 to 15 frames a second, and a real key frame is needed again soon. |
| **A second encoder makes the key frame** | Chosen. The first one's frames travel between its parts, with `IsInterleaved`, and the key frame is decoded hidden. |

Only the last was built. In Chromium the longest pause of a pointer that moves every 200 ms fell from 1.8 s to about 0.55 s. A change of slide during a key frame still waits for its end.
Key frames now take all the spare rate, so a still, dense slide costs the planned rate instead of half of it. Attendees at thumbnail quality get [the screen too](middle-quality.md).

The first version paused in 3 of 12 runs: a delta frame entered the new encoder while the key frame was in it, which ended the overlap.

**Open.** At a load of 90 to 130 on 32 cores, four runs paused for 1.8 to 5 s; they were not traced. Joiners then waited 4.8 to 6.8 s, and twice 25 and 51 s. An idle machine was not measured.
