# An independent check of the promises

The testbed's checker was written beside the relay, so both can share a misreading. `internal/promisetest` is a
second recorder and checker, by two models that wrote neither the relay nor the testbed. The second of them then
also wrote the limits on replies in `cell` ([specification-audit.md](specification-audit.md)).

```sh
go test ./internal/promisetest -v -promises   # Linux with ip and nft, four cores, 2 × 95 s
```

## The promises

From the brief, the README and `docs/`.

| # | Promise | Checked |
| --- | --- | --- |
| P1 | Sequence numbers increase strictly, and the epoch never falls. | Yes |
| P1 | Every counter between two played frames is in exactly one skip. No skip precedes an epoch's first frame or follows its last. | Yes, except a skip after the last frame of the final epoch |
| P1 | A played frame is the one sent under its number. No number is reused after a restart, a lost spool or by a second program. | Yes |
| P1 | A corrupt chunk from a peer is neither played nor forwarded. | Yes |
| P2 | A saved chunk has acknowledgments from two distinct servers of its region. | Yes, as the speaker's observer reports them |
| P2 | Saved chunks are exported unchanged with one server per region gone, or back with an old or empty disk. | Yes |
| P2 | With one server up, live media goes on, and the speaker resends later. | Yes: every chunk of a speaker that did not crash must be saved. |
| P2 | An export that cannot prove completeness exits with 1. | Yes |
| P2 | Acknowledgments follow fsync, so saved chunks survive power loss. | No: SIGKILL keeps the page cache |
| P3 | No audio reaches the player more than 540 ms after capture. | Yes |
| P3 | Video drops first. A failover is brief. A partitioned region goes on with its own speakers and rejoins live. | As **continuity**: 99% of a region's owed audio, and no gap above 1 s |
| P3 | Audio sounds within 600 ms at p99, also with clock drift. | No: no browser, one clock, no link limits |
| P4 | Each region's 5 s windows stay under the greater of the floor and 25% of delivery, also with 5% false reports. | Yes, in steps of 100 ms, with TCP and without direct browser viewers |
| P4 | A meeting of 1,000 or more stays under 25%. | No: the region has 120. Its total is printed. |
| P4 | Refusals have a retry hint of 20 ms. A server rescues no video for 100 ms after refusing audio. | Yes |
| P5 | Each chunk crosses a link once. Parity and resends stay under 15%. | Only as wire bytes: 1.35 times the published payload plus 200 kbit/s |
| P5 | Attendees exchange packets only within their region. | Yes |
| Pulling | Nothing is sent unasked. | Per host and requested chunk, not per stripe |
| Producing | Attendees receive nothing of a backstage speaker, and a removed subject nothing at all, also from a server with an old or empty disk. | Yes |
| Producing, operations | A drain costs no audio. Peers drop a removed attendee. Reports survive a crash. Deleted recordings stay deleted. | No: only the relay's own tests cover these. |

## Method

Two regions of three `meshrelay server` processes run in a network namespace of their own, 40 ms apart with 0.5% loss.
The test process hosts six speakers, who take turns of 7 s, and 120 + 16 attendees. Each runs the shipped state machine and
driver on its own socket; they are not separate processes. In region 0, 10% have no UDP and 5% overstate delivery a
thousandfold. Payloads are random bytes at the reference bit rates. Times come from the test's clock, egress is counted at
the attendees' sockets, and messages are read as each attendee decrypts them. The test reuses the product's message
parsers, the export's file reader, and the demo's backbone proxy with its byte count.

| Second | Fault, in both regions unless one is named |
| --- | --- |
| 6 to 9 | SIGKILL of server 0, which keeps its disk. A producer then moves a seventh speaker backstage and removes a subject. |
| 11 | That speaker starts to talk. The four attendees with the most consumers start to corrupt what they send. |
| 13 | The next eight die silently, and eight join. |
| 16, 25 | A talking speaker is stopped without a goodbye and restarts: first with its spool, then another without. |
| 17 to 24 | SIGSTOP of each server in turn, for 2 s. |
| 28 to 34 | Server 2 is killed, so new chunks have two copies. At 32 server 0 is killed too, and returns with its disk of second 6 (region 0) or an empty one (region 1). The removed subject tries to join 12 times. |
| 41 | SIGSTOP of all servers of region 0, for 600 ms. |
| 44 to 48 | Server 1 runs on, while a packet filter drops its traffic. |
| 51 to 53 | A second program publishes with the talking speaker's token. |
| 54 to 59 | The regions are partitioned. |
| 66 to 80 | A third of region 0 receives nothing from peers. Nobody in region 1 shares. |
| End | Exports from all servers, without server 1, which held the only copies, and from server 0 alone. |

`TestPromisesHoldUnderFaultsAtTheCap` repeats this while one host per region sends padded probes. Their replies are egress
and take all spare budget, so the budget alone limits the egress. At least 100 windows must be above the floor and at 70% of
their limit. Earlier workloads had at most six above the floor. With `egress.cap` set to 30%, the test reports
`egress_cap`, at 102.6% of the limit.

Every run then corrupts its record in 19 ways, such as a duplicate frame, audio 1 ns late and a third more egress.
Each must add a violation of the expected kind.

## Results

On 4d75e50, after the round's last fixes, with seven cores of a busy machine. Pairs are region 0 / region 1.
**None of the five promises was violated, and all 19 corruptions were detected. The test at the cap fails continuity.**

| Test | Saved chunks, all in both exports | Audio on time | Largest delay | Longest gap | Worst egress window, of its limit | Windows near the cap | Backbone bytes over payload |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Faults | 105,708 | 99.67% / 99.98% | 511 ms | 260 ms | 74% / 72% | 33 | 1.12 |
| At the cap | 105,642 | **98.54%** / 100% | 511 ms | 820 ms | 83% / 93% | 342 | 1.12 |

Region 0's egress was 12.1% and 17.9% of delivery. The runs are not deterministic. An earlier run of each after 177bb50 gave
99.14% with a gap of 820 ms, and 97.93% with one of 1.4 s.

### What the check found

**A failover in a region of this size cost seconds of audio.** With e250e6b the region had 92.7% of its audio, with gaps of 6.7 s,
while it sent as little as 300 kB/s of a floor of 2,025. The cells that took over had lent 70% of their rate to the failed one.
And a cell that refused 300 audio requests a second got no loan, while its sibling borrowed for video. 177bb50 fixed both.
The first version of this test had hidden it: all attendees had one address and so one server, and all had UDP.

**Many attendees without UDP still lose audio.** `-promises.udp-blocked=35` gives 92.3% with gaps of 3.1 s on 31697dd,
and fails continuity. It loses some audio without any fault, because seeds' video is paid first.

### Under a flood

Continuity fails in the test at the cap, and its limits are unchanged. The probes take the tokens that would carry a failover:
in one second of it the region sent 266 kB/s. Answering probes only from a nearly full bucket gave 99.7% and 99.4%, with gaps
of 420 ms at most. It was not kept: replayed handshakes could drain the bucket just as well, and only 49 windows were then near
the cap. The same rule for handshakes would slow mass joins, and was not measured.

Since then, a flood leaves the tokens of a failover in the bucket, and a cell does not borrow for its replies. On four cores of a busy machine:

| Reserve above the old one, in depths of the bucket | Audio on time in region 0 | Windows near the cap |
| --- | --- | --- |
| None | 98.53% | 342 |
| 1.2 | 99.26%, 98.49%, 99.01% | 116, 113, 131 |
| 1.2, no borrowing | 99.02%, 99.27% | 66, 135 |
| 0.7, no borrowing | 99.16%, 98.88% | 208, 154 |

0.9 is kept, and applies only above 5% of the rate; its one run gave 99.01% and 165 windows. The test's two limits pull against each other, and it does not pass reliably. What remains is lost in failovers in which
the mesh's video stops: the windows' limit then leaves the backup about 500 kB/s for 3 s.

The same mechanism fails `TestAudioSurvivesAThirdThatHearsNoPeer` on seeds 3 and 6 of the first six (82% and 90% of the worst attendee's audio),
and on its own seed 1 after a small change of timing. Keeping 80% of the floor from rescues of the lowest priority changed nothing.

### An error of the checker

One run reported a window at 104.7% of the cap. The checker had treated the frames after a late key frame as undecodable,
while the definition asks only that the key frame was handed over. It missed about 20 MB of delivery when the second program
started, which is 5 MB of that window's limit of 22 MB. The record was not kept; by that estimate the window was at 85%.
Another model reviewed the correction (80bc9d2). The next run had no such dip, and its worst window was 87.3%.

### The first version

It had 80 + 16 attendees and no cut-offs, and no violation in four runs. On 8f8bba8, audio was 99.62% on time, and the worst
window at 88% of its limit was under the floor.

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
