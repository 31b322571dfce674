# A page pays for wake-ups

After [the first round](page-cost.md), a visible leaf took 1.26 times WHEP's processor time and a hidden one 0.54 of that. The targets are 1.1 and 0.35.
**The first is now met for a page that a server feeds and nearly for one that a page feeds. The second is missed.**

## Where the time went

One speaker at 640x360, without the test's probe and without a GPU, from each thread's `schedstat`. The figures are millicores, of one run on a shared machine.

| Threads | WHEP | Page fed by a page | Hidden |
| --- | --- | --- | --- |
| Compositing | 167 | 144 | 0 |
| Core's worker, of which Ed25519 is about 23 | | 119 | 118 |
| Network, SCTP or RTP, IPC | 75 | 69 | 62 |
| Audio output and mixer | 44 | 64 | 68 |
| Decoders and the video worker | 40 | 73 | 27 |
| Main thread | 70 | 28 | 16 |
| All | 403 | 503 | 291 |

The mixer's script is a tenth of its thread. Pages that do nothing else showed why: an empty AudioWorklet takes 24 millicores, an empty timer of 20 ms takes 9, and 50 blocks a second
add 21 to the two threads. So a wake-up costs 0.1 to 0.2 ms here, which is more than the work that follows it.

## Result

`-run 'MeasurePage$' -measure 15s`, three alternating runs on an idle machine, of d0705b29 and 1f0d6aee. The second had rewinding on.

| Figure | Before | After |
| --- | --- | --- |
| Fed by a page, over WHEP | 1.25, 1.24, 1.27 | 1.13, 1.15, 1.09 |
| Fed by a server, over WHEP | 1.12, 1.14, 1.16 | 0.99, 0.97, 1.00 |
| Hidden and fed by a server, cores | 0.19, 0.19, 0.18 | 0.19, 0.17, 0.19 |
| That over the visible page | 0.50, 0.52, 0.58 | 0.60, 0.57, 0.56 |

On the shared machine, without the probe, the hidden page had fallen from 246 and 250 to 191 and 175 millicores, while hidden WHEP fell from 187 to 169 and 140. The idle machine does not confirm a gain, and the cause
of the difference was not found. The targets stem from a stage with 720p and four thumbnails, which `-panelists 4 -camera-scale 2` now sets up. That has not been run.

## Each change

Six builds side by side on the shared machine differed by more between runs (255 to 399 millicores) than between builds. So these gains come from the threads that each change affects, in single runs.

| Change | Gain by itself, millicores |
| --- | --- |
| The mixer confirms eight frames in one message | 4, in the pages that do nothing else |
| Early audio is released 180 ms ahead instead of 120, and decoded and mixed four frames at a time | 20 in those pages for three frames; about 20 in the real one, with the row above |
| Those frames are joined into one Opus packet, so the decoder is called once | About 7, in the thread pool of a hidden page |
| A hidden page passes its video on with each poll | 5 in the video worker, only while hidden |
| The captions' timer runs only while a language is chosen | Up to 6 in the main thread, also with WHEP |

A frame still reaches the decoder at least 115 ms before it is due, against 120 ms before. Audio that arrives later than 300 ms after capture is batched less, and from 350 ms on not at all.

## What failed

- **A render quantum of 480 frames** (`renderSizeHint`). I took the 375 calls a second for the worklet's cost. It stayed at 37 millicores, since the thread wakes once for each buffer of the device anyway.
- **A device buffer of 20 ms** halves the three audio threads, from 59 to 26 millicores. It adds 45 ms of latency, which the 600 ms do not have.

## What stands in the way

- A hidden page's floor is the audio output, 45 to 60 millicores, and the core, 80. Hidden WHEP itself takes 0.45 of visible WHEP on this stage.
- The core gets 53 timers and 198 messages a second at this rate. Only a hidden leaf that stops receiving main video would save those messages. It needs the tracker and the reports to know of it, and a key frame on return.
- Ed25519 takes 0.46 ms for each of 50 manifests a second, since Go emulates its 64-bit products in WebAssembly. Tables would save about two thirds, for a second implementation.

## The module's size

Rewinding took the module from 1,391 to 1,479 kB, over its limit. Without `log/slog`, whose messages a page discarded, and without inlining in packages off the path of live packets, it has 1,402 kB. The second gave about half of that.
The largest dead weight left is an incompressible P-256 table of 88 kB, which the Noise library links through `crypto/ecdh`. Only a fork or an overlay of the standard library would remove it.
