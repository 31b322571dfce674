# The WebRTC gateway

## Capture times

**Problem.** Playout is a fixed delay after capture, and lip sync comes from capture times, but RTP
gives only timestamps with a random origin.

| Option | Outcome |
| --- | --- |
| Arrival time | Carries the encoder's and the scheduler's jitter into the recording, and a backlog after a stall would be stamped as new and played late. Not built. |
| `abs-capture-time` header extension | Chromium does not offer it by default and ffmpeg has none. Not built. |
| Sender reports alone | The first audio report can take seconds, and ffmpeg derives its reports from its start time, whatever its real schedule. Not built. |
| Minimum of arrival minus media time, corrected by sender reports within 60 ms | Chosen. |

With Chromium, the packet that holds a tone's onset is stamped 2 to 11 ms before the onset (30 samples);
a perfect estimate is 0 to 20 ms before. On a virtual clock with 200 ppm of drift and 0 to 14 ms of
jitter, the error stays under 2 ms.

In a 10-minute meeting on a loaded machine, some tones were heard 426 ms after their onset although the
playout delay is 480 ms, and the median tone-to-flash time in the recording moved from 12 ms to -8 ms. On
short runs the least delay was 504 ms. Either the page stamped onsets late under load, or capture times
were too early, which sender reports can cause by up to 60 ms. The two were not told apart.

A stall and a stopped media clock both make frames arrive late. The first design reset the mapping at
the first late frame, which would have stamped a whole backlog as current. A backlog drains within
milliseconds and a stopped clock stays late, so the mapping now resets only after 500 ms of late frames.

## Rate feedback without transport-cc

The publisher is on the same machine, so a delay-based estimate would measure only CPU scheduling, and
libwebrtc answers a low estimate by suspending the main layer. The answer therefore omits transport-cc
and RTX, sets `x-google-start-bitrate`, and the gateway sends a constant REMB. The real uplink is the
speaker agent's concern. We did not measure the transport-cc variant.

## Which layer is which

RID names differ between publishers, and a browser may suspend a layer. The gateway compares picture
sizes from the SPS at each key frame instead. An encoder with one layer would have no thumbnail, and
attendees at reduced quality would see nothing of that speaker; its key frames alone now serve as the
thumbnail, inside the thumbnail's rate limit.

## Still screens

A publisher that sends nothing cannot answer a key frame request, so a joiner would have no picture.
Caching pictures in every server and agent would put a second path into the mesh. The gateway instead
publishes the frames since the last key frame again. An IDR followed by the same P frames leaves a
decoder in the same state, so the publisher's next frame still decodes. The cost: a viewer may glimpse
the last 2 s of motion at each repetition, and nothing is repeated if those frames exceed 450 kB.
That glimpse proved to be a fault; [encoders.md](encoders.md) has the present design.

The first version repeated whenever video was silent. An encoder that is killed keeps its session for
30 s, so viewers would have seen its last 2 s in a loop. Repetition now needs other packets from the
publisher after its last frame.

## Large frames on loopback

We assumed that loopback loses nothing. A 300 kB frame sent as one burst never reached the viewer in one
of two runs: pion's sockets keep Linux's default buffer of about 90 packets. Loss at the end of the last
frame of a still screen also shows no gap, so nothing asked for a retransmission. Publishers' sockets now
ask for 4 MiB, and a frame that stays incomplete for 40 ms triggers a NACK for the next 64 packets, since
a stock kernel grants only about 180 packets. The test passed in 4 of 4 runs afterwards. The two changes
were not measured apart.

## Names in the CSRC

The page must know who is on each track. A data channel costs 143 KiB and an SCTP association per
viewer, and an event stream would race the picture at each switch. Each RTP packet instead carries the
speaker ID as a CSRC, which the browser reports for the frame it has just decoded. It costs 4 bytes a
packet.

## Own retransmissions

pion's NACK responder resends whatever is asked for, outside the egress budget. A server charges 1/16 of
the payload in advance, and the gateway resends only within that, so no budget call crosses goroutines.

## Finding the agent

A public page cannot fetch from loopback without a permission prompt, and a blind navigation strands
everyone without an agent on an error page. Two buttons ("with the agent", "without") leave the choice
to people who do not know the answer. The page opens the agent's `/hello` in a popup from the Join click
and waits 2 s for its message. Those without an agent see that popup fail, which is the price.

Chromium reaches the agent's ICE candidates without `--allow-loopback-in-peer-connection`, because the
agent also offers its LAN addresses. It accepts checks only from this machine's own addresses.

## A viewer behind peers in a tiny mesh

The demo must show media that crossed an attendee. With six attendees the viewer was itself chosen as a
seed for some stripes, and got only 61% of its bytes from peers. Its agent now starts with sharing off,
which makes it a leaf: 100%. For depth in the meeting test we tried a fan-out of 1, to get a chain; the
tracker recruits no relay that could supply only one neighbor, so the server fed everyone. A fan-out of 2
with ten attendees gives three to four hops.

## Cost per viewer

`BenchmarkViewers` gives 183 to 235 Mbit/s of payload per core (three runs on a shared machine). The
send system call is about 8.5 µs a packet and under half of the writers' time; the rest is spread over
pion's layers, SRTP and allocation. Those runs had every viewer write to the socket itself. Batches with
GSO brought the whole server to about 330 Mbit/s per core ([sockets driver](sockets-driver.md)). Sharing one
packetization among viewers is not built.

## Lip sync in the page

**Problem.** Each track has its own `MediaStream`, so the browser does not align them. In an hour-long run
the picture trailed the sound by -2 to 75 ms at the median of each minute, rising and falling over several
minutes, while the export of that run stayed within 13 ms. So the error arises after the recording: in playout or the browser.

| Option | Outcome |
| --- | --- |
| `playout-delay` of 30 to 80 ms | 8 of 60 minutes above 50 ms. |
| 30 to 40 ms for a local viewer | 1 of 25 minutes, at 59 ms. The mean hardly moved (about 29 to 26 ms), so the guess that the buffer's growth was the whole cause was wrong. It is one run each, on a busy machine and on different commits. |
| 20 ms, fixed, for a local viewer | Shows the picture earlier than 30 to 40 ms does, with as many frames: by 10 ms on average without the relay, and 15 ms behind the mesh. Chosen, since the test fails on that side. That run's worst minute would be 44 to 49 ms; this is arithmetic. The full test was not run again, and a reduced one met the limit (the last run below). |
| 10 to 20 ms, or no buffer | 5 and 8 ms earlier than 30 to 40 ms, on loaded cores. With no buffer, Chromium's low-latency renderer adds 8 ms and shows frames less evenly. |
| The page sets the video's `jitterBufferTarget` to the measured audio delay | No effect: in libwebrtc the extension's maximum overrides the page's minimum. With a high maximum, the page could raise the video buffer but not limit it, and the failures are on that side. |

To find the cause, up to three pages played one publisher at once, each with another `playout-delay`, and
`getStats` and `requestVideoFrameCallback` split each delay. All runs were on two cores of a busy machine. They used
commit 7a7f914 with only that extension changed. The figures are the range of the median picture delay minus the median sound
delay over 30 s (60 s for the mesh), in ms.

| Run | Audio buffer | Picture behind sound, 30 to 40 ms | The same, 20 ms |
| --- | --- | --- | --- |
| Two pages, a 480 ms queue in place of the relay, 3 min | 30 to 56 | -19 to 5 | -31 to -5 |
| Three pages, the same queue, 8 min | 31 to 59 | -38 to 0 | Not run |
| Two pages behind 5 or 6 peers, 10 min. Overloaded: a fifth or more of the frames were not shown. | 66 to 112 | -62 to 56 | -85 to 36 |
| One page behind 3 peers, one speaker, six attendees, 15 min | 28 to 60 | Not run | -39 to 19 |

So the guess that the video buffer drifts was wrong: in the second run the picture's delay stayed within 505 to 524 ms,
in steps of about one display frame, while the sound's moved with the audio buffer, which follows the processor's load. The
two buffers are independent. On a quiet machine the audio buffer falls below the video's, and the picture trails; under
load the sound does. No constant suits both. The remaining option is that the page reports its audio delay to the
gateway, which then sends it as both bounds of the extension. It is not built.

Under overload the test itself is unreliable: the publisher's page stamps tone onsets late, and the median delay read as low as 384 ms.
