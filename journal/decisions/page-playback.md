# Playback in the page

## Problem

Four attendees in five had to install an agent. The link looked for it through a pop-up and moved to loopback, so the click on
Join did not count for autoplay on the page that played. The core now runs in a worker, and something has to turn its frames into sound and pictures.

## Decisions

**The mixer finds the clock offset itself.** A worklet cannot read `performance.now()`. The options were `getOutputTimestamp()` on the
main thread, `Date.now()` in the worklet, or the send time in each block. The first stops with a busy main thread, and the second steps with
the calendar. Only the third was built. Its samples spread over the device's buffer duration. Their minimum would make every block late on a
device with a large buffer, so the mixer takes the 75th percentile.

The first version kept the last 50 samples. That is wrong after a silence: no blocks arrive, the audio clock loses time, and the first
words are scheduled by the old offset or dropped. It was found by reading, and now samples expire after 1 s.

**Loss is concealed by a timer as well.** The core reports a gap only with the next frame, which is in time for one lost packet and
too late for three.

**The margin is 40 ms.** The core releases a chunk up to 30 ms late and counts it as played. A margin of 30 ms would bring capture to
sound under 560 ms in most runs below, and would conceal chunks that the console reports as on time. We kept the figures true.

**A server stands in, and only for as long as needed.** The agent's page and the core's page share one rule: while the primary source is
unavailable, play by WHEP. Moving from the agent's page to a server's would have cost a second click, and the core cannot be loaded from a
dead agent's origin. The fallback is not permanent, so a slow start does not take a page out of the mesh.

**A hung server is found by a ping when media stops.** With the ping disabled, a viewer had sound again 9.9 s after its server was paused. With it, that
takes 2.6 to 3.0 s, including 0.3 s of sound. After a pause of all servers, 2 of 9 runs still took 8 to 9 s. We first suspected the session limit. The request log showed
that the resumed server had no tokens for a moment, and answered with a retry hint of 5 to 10 s. Ten refusals a second now get a hint of 1 s, and
8 runs took 0.8 to 2.2 s.

**Brotli is committed.** The module is 1.38 MB with Brotli and about 1.8 MB with gzip, which the server derives for proxies that remove `br`.
The check compares the decompressed bytes, so it needs no slow compression.

**"Servers only" is a choice under Sharing.** The threat model told attendees to hide their address by not running the agent, and
a page that only receives still shows its address to its suppliers.

## Measurements

`TestMeasurePage -measure 30s`, three runs on a shared 32-core machine at a load of 15 to 45, without a GPU or a sound card. One speaker sends 640x360 across a
169 ms backbone. CPU is the whole browser's and includes the test's probe. Each delay has 30 samples, so p99 is the maximum.

| Page | Cores | Capture to sound, p50 | p99 | Picture behind sound, median |
| --- | --- | --- | --- | --- |
| WHEP | 0.38, 0.36, 0.33 | 516, 507, 517 ms | 524, 517, 534 ms | -24, -11, -21 ms |
| Core, fed by a server | 0.53, 0.49, 0.49 | 552, 552, 572 ms | 567, 562, 584 ms | 4, -4, -11 ms |
| Core, fed by a page | 0.52, 0.49, 0.50 | 554, 552, 575 ms | 570, 558, 657 ms | 0, 8, -16 ms |

The core's rows include the 40 ms that Chromium reports as output latency. The WHEP row has no such figure, so it is up to that much too low.
The core's page uses 1.36 to 1.52 times the CPU of the WHEP page. It misses 560 ms at p99 in five of six measurements. The third run
overlapped other browser tests and a Brotli compression, and failed the test's limit of 600 ms with one sample.

Firefox ESR 153 played with a canvas, took all its bytes from a Chromium page, and supplied one. It needs the system's libavcodec for H.264 and
an audio device. That was one run in each direction, driven by a throwaway script.

## Not done

[meeting-of-pages.md](meeting-of-pages.md) has the later work on this list and on the margin.

- No run has had more than three real pages, real NATs, loss between pages, or more than a few minutes. Memory over an hour and the CPU of a page that uploads 6 Mbit/s are unmeasured.
- WebKit, phones and hardware decoders are untried. A hardware decoder may hold back a still picture's only frame.
- The module's download is not charged to the egress budget, and comes from the link's server, which may be in another region. For 40,000 empty caches it is 56 GB.
- The download starts at the click. If it fails, the page plays by WHEP until it is reloaded.
- Pages take no part in rehearsals, and the console does not tell pages from agents.
- `doctor` does not check that certificates have the host name of `link_url`.
