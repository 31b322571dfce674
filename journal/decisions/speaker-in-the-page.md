# The speaker's core runs in the page

**Problem.** A speaker's link led to an instruction to install a program.

| Question | Options | Choice |
| --- | --- | --- |
| Where are chunks numbered? | WHIP to a server loses what that server has not shared when it crashes, and everything during an outage. The core in the page keeps the meaning of "saved", but has only TCP. | The core, as a second module. The agent remains for encoders and lossy uplinks. |
| Where is the spool? | The origin's file system has no atomic replacement. IndexedDB has transactions. | IndexedDB, one record for each write, with strict durability. |
| Two tabs | A directory for each tab needs the adoption of orphans and a merge of epoch logs. | One Web Lock. Joining asks the owner to finish its writes. Other tabs wait in the lock's queue, so one of them sends what a killed tab leaves. |
| Return after a reload | Always joining would put a duplicated or restored tab on air. | Only a navigation of type `reload`, within 30 s of being joined. |

## What the browsers' encoders do

Measured in Chromium 156 and Firefox 153 on Linux, in software.

- **Neither keeps its bit rate.** Set to 1.2 Mbit/s at 10 frames a second, Chromium made 36 kB for each frame of scrolling 1080p text (2.9 Mbit/s),
  and 175 kB without `contentHint: "detail"`. `bitrateMode` changed nothing. So `encoding.Scheduler` skips pictures before the encoder.
- **Firefox's libx264 held 41 to 44 frames** in `latencyMode: "realtime"`. `scalabilityMode` is refused, and `prefer-software` changes nothing.
  A flush after every 3 frames gave 40 to 170 ms at 640x360 and 60 to 250 ms at 720p, each time with a key frame. The page detects such an
  encoder by its behavior, flushes it, and reduces a camera to 640x360.
- **Opus DTX failed.** The first version dated packets by their output timestamps. Chromium leaves omitted packets out of those (block 36 came out as
  block 11), so audio was dated earlier with each pause and soon missed its deadline. Now every block is encoded, and `SilenceFilter` omits silence.
- **Firefox's `AudioContext` stayed suspended,** and the speaker was silent. Its fake devices count as a capture only with `media.navigator.permission.fake`.
  Join now resumes the context in any case, and the page says when it is blocked.

## Result

A Chromium speaker, 169 ms from a Chromium attendee, with time codes in sound and picture. One run, 12 s for each row.

| Period | Audio intact | Frames on time | Capture to sound, p99 | Picture behind sound, median |
| --- | --- | --- | --- | --- |
| Steady | 100% | 100% | 559 ms | -5 ms |
| One of the speaker's three servers is killed | 100% | 100% | 558 ms | -4 ms |
| The speaker's window is minimized | 100% | 100% | 558 ms | -4 ms |

## Closing Firefox on air

Synchronous requests in `pagehide`, so that the page's thread serves the worker's sockets, did not fix n-page1. On a loaded machine the export was complete
after 14 of 20 closes with 400 ms of them, and after 7 of 12 with 1,200 ms. Without them it was after 2 of 4 in the same test. They were dropped.

Closing the tab left the export unverified in 18 of 20 trials, although a reopened page then added no chunk. Only the closing report was missing.
Now `pagehide` wakes a service worker, which runs the core without a source for a few seconds, as a reopened page would. It yields to any open speaker page.
The export was then complete in 21 of 21 trials. A beacon with the report was not built: the page's thread does not know the last chunk, and could not send the spool.

Quitting the browser ends that worker too, and a page without HTTPS has none. The speaker then opens the link again, as after a crash.
