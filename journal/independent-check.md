# An independent check of the promises

The testbed's checker was written beside the relay, so both can share a misreading. `internal/promisetest` is a
second recorder and checker, by an author who wrote neither.

```sh
go test ./internal/promisetest -v -promises   # Linux, about 70 s
```

## The promises

From the brief and [promises.md](../docs/promises.md).

| # | Promise | Checked |
| --- | --- | --- |
| P1 | Sequence numbers increase strictly, and the epoch never falls. | Yes |
| P1 | Every counter between two played frames is in exactly one skip. No skip precedes an epoch's first frame or follows its last. | Yes, except a skip after the last frame of the final epoch |
| P1 | A played frame is the one sent under its number. A restart, also without the spool, reuses no number. | Yes |
| P1 | Chunks from dishonest peers are rejected. A second program on one token gets a new epoch. | No |
| P2 | A saved chunk has acknowledgments from two distinct servers of its region. | Yes, as the speaker's observer reports them |
| P2 | Saved chunks are exported unchanged with one server per region gone, or back with an old or empty disk. | Yes |
| P2 | Acknowledgments follow fsync, so saved chunks survive power loss. | No: SIGKILL keeps the page cache |
| P3 | No audio reaches the player more than 540 ms after capture. | Yes |
| P3 | Audio sounds within 600 ms at p99, also with clock drift. Video degrades first. | No: no browser, one clock, no link limits |
| P4 | Each region's 5 s windows stay under the greater of the floor and 25% of delivery. | Yes, in steps of 100 ms |
| P4 | A meeting of 1,000 or more stays under 25%, also with false reports. | No |
| P4 | Refusals have a retry hint of 20 ms, and audio is rescued before video. | No: packets are encrypted |
| P5 | Each chunk crosses a link once. Parity and resends stay under 15%. | Only as wire bytes: 1.35 times the published payload plus 200 kbit/s |
| P5 | Attendees exchange packets only within their region. | Yes, for received packets |
| Pulling | Nothing is sent unasked. | No |

## Method

Two regions of three `meshrelay server` processes run on loopback, 40 ms apart with 0.5% loss. The test process
hosts six speakers, who take turns of 7 s, and 80 + 16 attendees, each on its own socket. Payloads are random bytes
at the reference bit rates. Times come from the test's clock, and egress is counted at the attendees' sockets.
The test reuses the product's chunk parser, the export's file reader, and the demo's backbone proxy with its byte count.

| Second | Fault, in both regions unless one is named |
| --- | --- |
| 6 to 9 | SIGKILL of server 0, which keeps its disk. |
| 13 | The eight attendees with the most consumers die silently, and eight join. |
| 16, 25 | A talking speaker is stopped without a goodbye and restarts: first with its spool, then another without. |
| 17 to 24 | SIGSTOP of each server in turn, for 2 s. |
| 28 to 34 | Server 2 is killed, so new chunks have two copies. At 32 server 0 is killed too, and returns with its disk of second 6 (region 0) or an empty one (region 1). |
| 41 | SIGSTOP of all servers of region 0, for 600 ms. |
| 44 to 58 | A third of region 0 receives nothing from peers. Nobody in region 1 shares. |
| End | One export from all servers, and one after SIGKILL of server 1, which held the only copies. |

Every run then corrupts its record in ten ways, such as a duplicate frame, audio 1 ns late and a chunk missing from
the export. Each must add a violation of the expected kind.

The first version had 48 + 16 attendees and no overload. It passed, but its worst egress window was 18% of the
limit, so it said nothing about the cap. With sharing off everywhere it reached 67%, all under the floor. The
present workload tests the ratio only marginally: six windows exceeded the floor on 38d60c7, and none on 8f8bba8.

## Results

No run had a violation, and all ten corruptions were detected in each. The runs used six cores of a busy machine.
Pairs are region 0 / region 1. A gap is a run of owed audio frames that one attendee missed.

| Commit | Saved chunks, all in both exports | Audio on time | Delay p99 | Largest delay | Longest gap | Worst egress window, of its limit | Backbone bytes over payload |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 38d60c7, first version | 53,894 | 99.62% / 100% | 486 ms | 514 ms | 160 ms | 18% / 17% | 1.11 |
| 38d60c7, sharing off | 62,938 | 99.71% / 100% | 483 ms | 509 ms | 160 ms | 67% / 64% | 1.12 |
| 38d60c7 | 65,279 | 99.66% / 100% | 484 ms | 514 ms | 200 ms | 86% / 63% | 1.12 |
| **8f8bba8**, after the last fixes | 65,212 | 99.62% / 100% | 485 ms | 517 ms | 200 ms | 88% / 67% | 1.12 |

The longest gap is always at the pause of all servers of region 0.

## Review of two test changes

**The campaign's 100 s for main video and thumbnails (a5abf9e) is not as strict as before.** The old 10 s did
contradict the attendee's deliberate hold. But every such failure now gets 100 s, whether or not a hold is active,
and no limit applies to the number of extended trials. A planted bug that adds 60 s to the tracker's promotion hold
shows the difference: of 279 trials, 84 miss the old rule and none fails the new one. Without the bug, 0 of 300 are
extended. Until the extension requires an active hold, read the count of extended trials that `bench campaign`
prints. The five promises, audio, the picture and saving are judged as before.

**The limits of the ingest tests (e00bc73) were not as strict as before.** These tests cover the speaker, the layout
and the backbone. Four of five changes were unnecessary on today's code, and are reverted.

| Test | Before | Changed to | Now |
| --- | --- | --- | --- |
| Default backbone loss | 0.1% | 0 | 0.1% |
| Late main frames on a lossy long link | 18 | 30 | 18 |
| Video between speakers within 200 ms | All frames | All but 2 | All frames |
| Video on a mobile uplink | All within 400 ms | All but 9 within 300 ms, all within 500 ms | All but 9 within 300 ms, all within 400 ms |
| Audio on an uplink without room for main video | 150 ms | 180 ms | **Still 180 ms.** One of 500 frames takes 156 ms. |

## On an overloaded machine

A repeat on a866d4f, at a load average of 43 on 32 cores, **failed**: 51 audio chunks were played late, up to
674 ms after capture. The driver reads the clock once per batch, so a thread that was preempted afterwards
judged audio by an old reading. The testbed's own overloaded runs had never shown it.
Playout now reads the clock again before each audio chunk. With that, at a load average of 64, the check
passes and the largest delay is 509 ms. A preemption between that reading and the player remains possible.

`bench campaign` now fails if over 1% of its trials need the 100 s. That bounds the weaker rule, which the
planted hold would exceed at 30%; it does not restore the 10 s for a single trial.
