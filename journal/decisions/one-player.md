# One player for the page's core and the agent

## Problem

An agent's page played by WHEP, so the browser's jitter buffer decided when sound played. A stall of 0.2 s every 3 s added 156 to 176 ms at the
median (n-browser4). The page's own mixer already dropped late samples, but discarded the errors of its decoders and its output (L2).

## Decisions

**The agent sends frames on a loopback WebSocket.** Lower limits for resetting the jitter buffer had been tried, and lost more sound than they saved.

**Capture times cross the socket on the wall clock.** An age alone would omit the time for which a message waits in a stalled browser. An offset
estimated from arrivals would take the backlog of a long stall for fresh. The two programs share one machine, so the wall clock needs no state.

**The audio lead depends on who is connected.** Without a lead, a stall of the worker of about 20 ms costs sound. A WHEP viewer plays audio on arrival and
must get none. Holding audio for it would need a timer and a queue sorted by time, for the rare agent that has both kinds of client.

**The mixer confirms each frame that it renders.** Counting errors would miss a hung decoder, a closed context and a late block. The playout
omits one later frame from its reception for each unconfirmed one, so totals are right and under a second late. The picture is a state and no count,
because a still picture's repetitions never reach the decoder.

**A failing decoder is tested on a known packet before the page falls back.** Otherwise one speaker's invalid packets would move the whole
audience to the servers. For the same reason failing video only gets a notice.

**The worker keeps the frames since the last key frame.** That one store serves the change to a software decoder, a decoder that the browser has
reclaimed, and the key frame that a decoder needs after `flush()`.

## Measurements

`TestAgentPagePlaysNoLateAudioAfterShortStalls` stops all of Chromium's processes for 0.2 s four times in 12 s, and reads time codes from the decoded sound.

| Player | Played of 12 s | Over 600 ms after capture | Capture to sound, p50 and maximum |
| --- | --- | --- | --- |
| WHEP, one run, without the output's latency | 10.8 s | 7.7 s | 701 and 837 ms |
| Mixer, with the output's latency | 10.8 s | None | 547 to 550, and 556 ms |

The test's first version reported 10 ms of late sound in two of eight runs. Timing each block showed at most one such block for each pause: the
one that the probe's track was collecting when the pause began. The test now judges runs of at least three blocks.

The first version never sent the mixer's confirmations, and so reported no audio as played. Only tests of failing pages existed, and they passed. The stall
test now also bounds the reported share from both sides.

On a busy machine the test then found 0.8 s of sound at up to 609 ms. The mixer took a stall under 60 ms for jitter, and its offset needs most of a second
to follow. Twelve pauses of 40 to 95 ms in 19 s reproduced it:

| Mixer | Runs | Over 600 ms after capture | Maximum |
| --- | --- | --- | --- |
| Unchanged | 2 | 1.3 and 2.3 s | 628 ms |
| A stall counts from 30 ms | 2 | None and 1.0 s | 664 ms |
| Each block's lateness is measured as it is rendered (chosen) | 5 | None | 582 ms |

The first form of the last row skipped constantly on a simulated device with a buffer of 100 ms, so its bound now includes the measured buffer.
It has no visible cost: side by side at a load of about 100 on 32 cores, four pages reported 97.9% to 100% of their audio with it, and four 99.0% to 99.2% without.

Firefox once stayed silent for 90 s at a load of about 100. On starved cores its worker ran seconds behind, so the mixer dropped everything. Canvases now get two
frames a second after late audio: side by side on such cores, 20 of 21 pages had sound within 15 s, against 16 of 21. With a slow drawing injected, that signal
alone still lost 9% to 99% of the audio, since the throttle expired and the backlog returned, so a slow drawing starts it too.
The loss was then 0 to 55% at a load of up to 170, against all audio without a throttle.

Video now has a worker of its own, so a drawing that blocks for 20 s costs no sound, and no relaying either. The throttle stays, because both workers share a starved processor.
The first attempt started that worker from the core's, and passed the tiles' targets on. Chromium then warned of unclosed frames, probably because only the first
transfer of a track's stream is optimized, and Firefox's canvas stayed black in 1 of 2 runs. With both workers started by the main thread, Firefox passed 20 of 20 runs at a load of 100 to 200.

The agent's playout delay stays 15 ms longer than a page's, so its sound is that much later. Failures of decoders and of the output were injected
by script; no faulty hardware was tried.
