# What a page costs its laptop and its server

100,000 laptops pay for the page, and its download is 150 GB. The targets were 1.1 times WHEP's processor time for a visible leaf, 0.35 of that for a hidden one,
and 200 first joins a second for each server core, or 500 with cached files. **All four are missed.**

## Measurements

Three alternating runs on an idle machine with 32 AMD EPYC vCPUs, of 1c90d938 (before) and ad3a9574 (after). The figures are medians, with the range.

| Figure | Before | After | Command |
| --- | --- | --- | --- |
| Page fed by a page, over WHEP | 1.31 (1.30 to 1.33) | 1.26 (1.22 to 1.27) | `-run 'MeasurePage$' -measure 15s` in `browsertest` |
| Page fed by a server, over WHEP | 1.15 (1.14 to 1.17) | 1.13 (1.13 to 1.14) | |
| Hidden over visible | 0.65 (0.64 to 0.67) | 0.54 (0.53 to 0.55) | |
| Relay of 6.5 Mbit/s, cores | 0.59 (0.58 to 0.61) | 0.54 (0.54 to 0.55) | |
| Server's time for a first visit, ms | 15.5 (14.2 to 16.5) | 12.7 (12.1 to 13.7) | `BenchmarkServerVisits` in `systemtest` |
| The same with cached files | 6.1 (5.7 to 7.0) | 3.4 (3.3 to 3.6) | |

A visit is the HTTP requests with one RSA handshake, without the join's WebSockets and sessions, which were about 4 ms in an earlier profile. The pages have one speaker, no thumbnails, no GPU,
and the test's probe, which taps the sound. An earlier prototype measured 0.51 to 0.35 for the hidden page with four thumbnails, where there is more video to save.

## Each change

| Change | Gain by itself |
| --- | --- |
| A hidden tile keeps the frames since its key frame, and decodes them when it becomes visible | The hidden row. No other change is specific to it. |
| `wasmimport` and `wasmexport` instead of `syscall/js` for messages, frames, timers and the clock | The visible rows and the relay's. A server-fed page has no data channel, and gains little. |
| Workers and style sheets are bundled, and all files have immutable URLs | A first visit has 10 requests for files, and a later one has one. That is the cached row, and about 2.5 ms of the first. |
| The module uses the standard library's X25519, since the faster one links `math/big` | 1,420 kB to 1,368 kB |
| A link that is opened early fetches the files | It turns a first visit into a cached one. |

The prototype of the hidden tile had two faults. It left the decoder idle, which Chromium reclaims with an error, and the page would then have changed to software decoding.
And a page that joined hidden reported no picture, so it ranked below its WHEP backup, and a tile kept the previous speaker under the next one's name.
A hidden tile now releases its decoder at each key frame, and decodes when its speaker changes. The prototype of the direct calls had one timer for an instance, but a speaker's worker starts several cores.

## What failed

- **Fewer deadlines and yields while sending the module.** I expected the two deadline messages and the yield for each 16 KiB to be most of its 8 to 9 ms. On a busy machine, two runs each:
  11.8 and 12.0 ms unchanged, 11.0 and 10.4 without the deadlines, and 12.6 and 11.3 without both. That is noise, so both stay.
- **Ed25519 tables,** from the prototypes: one point of a core, for a second implementation of verification and a larger module. Not taken.

## What stands in the way

- In a profile of first visits, the scheduler and its futex calls take a quarter, `write` 12% and RSA 11%. Go's HTTP/2 server passes each frame through three goroutines, and the module is 85 frames.
  Only a cache in front, or a smaller module, removes that. Of the module's 3.9 MB of code, the runtime is 1.1 MB, and `encoding/json`, `reflect`, `fmt` and `slog` are 0.6 MB.
- A cached visit cannot reach 2 ms with RSA, whose signature alone takes about 1.4 ms here. ECDSA was not measured.
- A visible page's remainder is Chromium's SCTP and IPC for each message, and a signature for each manifest. A hidden one still receives, verifies and forwards all video.
