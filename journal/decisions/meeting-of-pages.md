# A meeting of real pages

## Problem

No run had had more than three real pages, loss between pages, or more than a few minutes. Capture to sound was at most 558 to 657 ms
against a target of 560 ms at p99, from 30 tone onsets per run.

## The instrument

A tone cannot show a lost packet, because Opus conceals it almost perfectly. The speaker's page therefore sweeps 500 to 3,500 Hz once a second,
and each block of 10 ms tells its position by its zero crossings. A concealed packet of 20 ms counts as about 30 ms. Each picture carries its number.

The old probe added `baseLatency` and `outputLatency` to the time at which a block reached the main thread. That counts one buffer twice, and
includes the main thread's delay. Now a second channel carries the context's time, and `getOutputTimestamp` converts it. So a part of the gain
below is a correction of the measurement: the second row changes both.

The kernel had no netem, so the test forwards packets between TUN devices. NATs and uplink rates are the kernel's.

## Capture to sound

| Version | Pages | p50 | p99 |
| --- | --- | --- | --- |
| Margin of 40 ms, old probe | 5 | 573 to 575 ms | 591 to 592 ms |
| Margin of 32 ms, audio handed over early, resampling, new probe | 10 | 549 ms | 569 ms |
| Also a playout delay 15 ms shorter | 8 | 535 to 538 ms | 544, 551 and 560 ms |

- The mixer corrected continuous sound only at an error of 25 ms, so pages of one meeting differed by 16 ms at the median. Resampling holds them within 4 ms.
- A margin of 22 ms would have given the last row too. It would conceal chunks that the core reports as played, so we shortened the core's delay instead.
- What remains above 560 ms follows stalls of Chromium's fake audio device on a busy machine. It drops the time that it missed, and the mixer takes up to 5 s to make that up.

## Late frames at every page

About one frame in 200 came 100 to 150 ms late at all pages at once. We suspected key frames on the seeds' TCP connections. But the speaker had those
frames after 27 to 74 ms, small frames were late too, and without loss on the backbone the late frames were single pages' only (99.46% of main video with
that loss, 99.82% without). They were resends across 169 ms. By our estimate four panelists' thumbnails asked for more parity than the budget had left,
so thumbnails now yield. The panelists also send their main video now, as real ones do, which earns budget. The two changes were not measured apart.

## Other findings

- A change of network while the worker loaded left a page on WHEP until its reload. The test met this by chance, when an IPv6 address appeared. Downloads are repeated now.
- The demo's two pages took their media from its agents in two of three runs. They have a region of their own now.
- As the root of a user namespace, Chromium lowers a renderer to nice 5 and cannot raise it again. The test runs it as an ordinary user.
- A busy main thread delays that page's own picture, since the track's frames pass through it. Its consumers lose nothing more than at other times.

## Processor time

A page that relays takes 0.5 to 0.8 cores of a loaded virtual machine. The worker has 0.14 to 0.2, and the network process and WebRTC's thread 0.15 to 0.2. The worker's profile
is flat: of 17% of a core, signatures take 2.8, calls from JavaScript into Go about 4, and `decode` 1.6. We expected `go:wasmimport` to save 4% of a page, and did not build it.
Much of the cost is fixed: at 185 kbit/s a page still took 0.28 to 0.76 cores. With 100 dots of noise instead of 400, the encoder still used its whole rate.

`TestMeasurePage` now measures the browsers at the same time, since the machine's load had changed the ratio more than the code did.

## Forty pages

Forty pages need 20 to 25 of 32 virtual cores, and other work shared the machine, at a load of 75 to 165. The pages' threads waited for a core two to five times as long as they ran.
With noise in the picture, 42 pages never all had main video at once, in three attempts. Whether that is only the machine is not established. With 22 pages at 1.3 Mbit/s and nine faults in
100 s, audio was 98.9%, main video 97.8%, and p99 574 ms. Nearly half of that lost audio was at steps of the audio clock. Single pages also had gaps of 100 to 800 ms, whose cause is not isolated.

So the one full run used a picture without noise, 185 kbit/s in all. It missed all four limits; docs/reference/browsers.md has its totals. By minute, from the saved records:

| Minutes | Audio | Capture to sound, p99 | The machine |
| --- | --- | --- | --- |
| 0 to 4 | 97.9 to 99.5% | 567 to 574 ms | Load about 125 |
| 5 and 6 | 59.8 and 96.3% | 608 and 569 ms | Load 160. We ran three other browser tests at high priority, which was a mistake. |
| 7 to 10 | 99.2 to 99.9% | 559 to 569 ms | Load about 120 |
| 11 to 19 | 99.62 to 99.99%, mean 99.90% | 549 to 557 ms | Load about 100 |

Each fault hit the page with the most consumers, 19 to 27. This is the sound that all other pages together lost in the 9 s around it:

| Fault | Lost | The page played again within |
| --- | --- | --- |
| Killed, in minutes 2, 6, 12 and 16 | 3,326, 69,771, 1 and 83 ms | |
| Reload, minute 4 | 5,597 ms | 1.4 s |
| Sleep of 5 s, minute 8 | 366 ms | 1.5 s |
| Main thread busy for 5 s, minute 10 | 909 ms | 1.4 s |
| Change of network, minute 14 | 3 ms | 2.6 s |
| A server killed, minute 18 | 2,158 ms | |

The figures before minute 11 are of the size of the loss without a fault. Agents were not run in this test for comparison.

A run of 12 pages at the full rate for 5 minutes was meant to show the product without overload, and was the worst: audio 93.3%, main video 76.1%, p99 702 ms. Other real-time tests ran beside it, at a load of
70 to 100. The speaker's page stalled at 130 s, and the gateway's delay for bursts then kept sound above 580 ms for a minute. After a stall at 200 s, two or three pages stayed without main video for over a minute, probably in the
hold of the quality level. The two earlier runs of 8 pages without faults had 99.91 to 99.93% of audio and 99.46 to 99.82% of main video. 
At a load of 26 to 34, the same 12 pages and nine faults in 150 s met every limit: audio 99.96%, main video 99.52%, p99 543 ms. No fault of a relay cost the others more than 1 ms of sound, and each cost them 26 to 76 frames
in all. The server's death cost 401 ms and 78 frames. Repeat the run of 40 pages on an idle machine first.

## Memory

One page played and supplied 996 links in an hour. The medians of its browser's memory in each ten minutes were 343, 358, 388, 353, 366 and 393 MiB. The page's own process had 121 MiB after 35 minutes and
173 MiB at the end. It rose in two steps, both while 40 other pages overloaded the machine, and was level after each. That fits a heap that grows in a stall and never shrinks, and does not exclude a leak.
The test failed: it had 4 links too few, and the starved page had no picture at the end.
