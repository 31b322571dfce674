# Ordinary encoders and players

The gateway had been tested with Chromium's camera and one ffmpeg command. Other ordinary input lost media, mostly without a
warning. All figures are single runs with ffmpeg 9.0.2 and headless Chromium on a busy shared machine.

## Video above the requested rate

**Problem.** At OBS's defaults (2,500 kbit/s, a key frame every 250 frames) the gateway's limit of 1,800 kbit/s dropped frames up
to the next key frame, before the recording. The speaker had a second limit, `speaker.max_bitrate`, of 4,000 kbit/s.

| Option | Outcome |
| --- | --- |
| Keep the limit for the live copy only | The recording is whole, but every attendee still freezes for seconds, and the mesh still carries 2,500 kbit/s in between. Not built. |
| Queue the live copy at 1,800 kbit/s | No freeze, but by arithmetic the picture trails the sound by 3 s at the end of each group. Not built. |
| Transcode | There is no H.264 codec without cgo. |
| No limit on main video in the gateway | Chosen. Each attendee's level already follows the streams' measured cost. 360 of 360 frames were played and exported. |

The thumbnail keeps its limit, because it is in no playable file and several are shown at once. Warnings travel as one byte in the
speaker's ping and the presence message, so the console of any region shows them. Deriving them on the servers would have needed no
message, but a server cannot see bursts or refusals.

## Audio in bursts

**Problem.** With a file of one frame a second, ffmpeg sends a second of audio at once. The capture clock may never be ahead of an
arrival, so it gave the first burst one capture time, and the export dropped the overlapping packets. Later bursts had true times, and
their first half missed the playout deadline. An ordinary file met the first fault too: ffmpeg starts with 0.5 s at once, and makes
up for any lag at 1.05 times real time.

| Option | Outcome |
| --- | --- |
| True times and a warning | Half of the live audio is lost. Not built. |
| Hold the first frames and date them back | It cannot know about a later catch-up. Not built. |
| One delay for all kinds, the least at which audio never overlaps and regular bursts are on time | Chosen. 401 of 401 packets were played and exported. |

The delay shrinks only in pauses, or while it is under 40 ms, since the export drops whatever overlaps. Each frame keeps its true time as
`SourceTime`, from which the speaker takes the off-air mark; otherwise the delay would carry backstage speech on air.

Wrong guesses:

- We first refused an encoder that was 15 s ahead, as one without `-re`. The documented command with a 25 s H.264 file of one frame a
  second reached that: ffmpeg's frame threads hold back up to 16 frames. With `-threads 1` the delay was 1.0 s. The limit is now a minute.
- The warning first recommended `-max_interleave_delta`. For that file it raised the delay from 1.0 s to 3.0 s. It helps only where video stops.
- ffmpeg reported a lag of 1.03 s at every start, which became delay. It was the 1 s after which DTLS first resends. With 50 ms, an
  ordinary file is delayed by 0.12 s.
- Bursts were first detected by how late their packets were. On two busy cores the encoder lagged, no packet was on time between
  bursts, and no warning came. They are now detected by the pauses between arrivals.
- A body in the response to DELETE does not stop ffmpeg's `Failed to dispose resource`. The cause is unknown.

## Still slides

**Problem.** Repeating a key frame and its delta frames showed the old slide to everybody every 2.4 s.

| Option | Outcome |
| --- | --- |
| Encode a new key frame | The publisher's next delta frame would not match it. |
| Insert skipped non-reference pictures to keep the stream alive | H.264 forbids two in a row with the picture order type that x264 uses without B-frames. Not built. |
| Flag repeated frames, and give them only to decoders that lack the picture | Chosen. One filter serves the viewers and the export. |

A viewer that skips a repetition gets a padding packet, which the page counts. libwebrtc sends a PLI after 3 s without a frame, so a PLI
asks for the repetition only within 2 s of a frame or of another PLI. That rule comes from libwebrtc's known timeouts and was not measured.

A repetition can hold a slide that was shown only backstage. It is then off air, and the speaker and the producer are told that a key frame
is needed. We preferred no picture to that slide.

## Shared screens

**Problem.** A 1080p page of 16 px text costs Chromium 280 to 400 kB a key frame. We shared it, changed it each second, and then scrolled it for 8 s.

| | Before | After |
| --- | --- | --- |
| From the last change to the right text | 4.1 s and 6.8 s | 1.5 s and 4.1 s |
| Samples without a picture | 17 of about 65 | 0 |
| Least width | 320 | 1920 |
| Key frame requests to the gateway | 58 | 18 |

"Before" already had no limit on main video. There were three causes, whose gains were not measured apart:

- Chromium's pacer takes 0.8 s to send such a frame, so it was too old for the speaker to send live. Only repetitions arrived. The time to
  send a frame no longer counts toward its age.
- A key frame every 2.1 s is more than the whole rate, and a request for the thumbnail also yields one on the main layer. The encoder
  sent almost nothing else. Requests now wait for twice the last key frame's duration at the main rate.
- After such a frame the main layer is silent for up to 5 s, and counted as suspended. It now has the same recovery time.

## The marker bit

Some encoders set it on every slice. Waiting for the next timestamp always would add a frame of delay for everybody, and trusting it until
it fails would cut the first key frame. So it is trusted only after a picture whose last slice was fragmented and which had no earlier marker.

## Offers

- RFC 6184 reads a missing `packetization-mode` as 0, in which a slice must fit a packet, and lets no answer change the mode. The
  conforming response is WHEP's counter-offer. We answer with mode 1 instead, which Chromium plays. An explicit mode 0 is still refused.
- A viewer's data channel is rejected by itself, since accepting it costs an SCTP association. A publisher's still fails the offer, as RFC 9725 recommends.
- pion gives port 0 to a section outside the BUNDLE group, so an offer of one section without a group got a 201 and no media.
- A viewer that never connects used to be fed for 15 s. Admission still happens at the POST, so that a full server answers 503, and
  again when the viewer connects.
