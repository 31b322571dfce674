# An independent check of the promises

The testbed's checker was written beside the relay, so both can share a misreading. `internal/testbed/promisetest` is a
second recorder and checker, by two models that wrote neither the relay nor the testbed. The second of them then
also wrote the limits on replies in `cell` ([specification-audit.md](specification-audit.md)).

```sh
go test ./internal/testbed/promisetest -v -promises   # Linux with ip, nft and ffmpeg, eight cores, 7 minutes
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
| P4 | A meeting of 1,000 or more stays under 25%, also at low media rates and through a partition or a restart. | No: the meeting has 136, so the limit of the whole meeting is never active. Each region's total is printed. |
| P4 | The cap holds through a join burst. TCP handshakes are charged, and an agent without delivery dials at most four times, then once in 8 s. | Only for 120 joins at once. The bytes of TCP handshakes and the dials are not checked. |
| P4 | Refusals have a retry hint of 20 ms. A server rescues no video for 100 ms after refusing audio. | Yes |
| P5 | Each chunk crosses a link once. Parity and resends stay under 15%. | Only as wire bytes: 1.35 times the published payload plus 200 kbit/s |
| P5 | Attendees exchange packets only within their region. | Yes |
| Pulling | Nothing is sent unasked. | Per host and requested chunk, not per stripe |
| Producing | Attendees receive nothing of a backstage speaker, and a removed subject nothing at all, also from a server with an old or empty disk. | Yes |
| P6, P7 | See [commands and playable files](#commands-and-playable-files). | Yes |
| Producing, operations | A drain costs no audio. Peers drop a removed attendee. Reports survive a crash. | No: only the relay's own tests cover these. |
| Threat model | A flood of probes costs no promise. | Yes, for padded probes, in the test at the cap |
| Threat model | WebRTC media goes only to an address that answered a check. Handshakes and memory are bounded. | No: only the relay's own tests cover these. |
| Upgrade | Tokens, keys, configuration files, spools and recordings of the previous version keep working. | Once, [outside the test](#files-of-the-previous-version) |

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

On bef9b32, by a model that wrote none of the code. Three lanes of eight cores each ran three tests, on a machine with a
load average of 38 to 46 on 32 cores. These are all the runs on that commit. Pairs are region 0 / region 1.
**All nine pass, and each detected all 19 corruptions.**

| Test | Saved chunks, all in both exports | Audio on time | Longest gap | Worst egress window, of its limit | Windows near the cap | Region 0's egress share |
| --- | --- | --- | --- | --- | --- | --- |
| Faults | 105,789 | 99.29% / 99.98% | 940 ms | 78% / 70% | 49 | 12.6% |
| Faults | 105,534 | 99.71% / 99.98% | 240 ms | 80% / 72% | 55 | 12.7% |
| Faults | 105,592 | 99.67% / 100% | 320 ms | 80% / 70% | 56 | 12.8% |
| At the cap | 105,770 | 99.68% / 99.99% | 300 ms | 79% / 91% | 151 | 15.0% |
| At the cap | 105,621 | 99.42% / 100% | 680 ms | 80% / 91% | 149 | 14.9% |
| At the cap | 105,793 | 99.71% / 99.99% | 240 ms | 82% / 91% | 148 | 15.3% |
| At the cap | 105,632 | 99.69% / 100% | 260 ms | 82% / 91% | 118 | 15.3% |
| At the cap | 105,691 | 99.62% / 99.95% | 260 ms | 83% / 91% | 162 | 15.5% |
| At the cap | 105,604 | 99.73% / 99.99% | 200 ms | 79% / 91% | 112 | 15.0% |

The largest delay was 511 ms, and backbone bytes were 1.11 to 1.12 times the payload. Two margins are thin: 940 ms against 1 s, when
server 1 is cut off 2.4 s after all servers stalled, and 112 windows against the 100 that the test requires.

Earlier commits, on six to eight cores:

| Commit | Faults: audio in region 0 | At the cap: audio in region 0, longest gap |
| --- | --- | --- |
| After 177bb50 | 99.14% | **97.93%, 1.4 s** |
| 4d75e50 | 99.67% | **98.54%**, 820 ms |
| 7a7f914 | Not run | **98.49%, 1.04 s** |
| a67402a | 99.50% | **98.97%, 1.06 s** |
| 21d6698 | Not run | 99.78%, 180 ms |
| 1a506c5 | 99.41%, 99.73%, 99.62% | Seven runs: 99.19% to 99.73%, but twice **98.96%** and **98.77%, 1.2 s** |
| 3e4684a | 99.76% to 99.77% in three runs | Six runs: 99.59% to 99.77%, with gaps of 220 ms at most but one of **3.2 s** |

The gaps on 7a7f914 and a67402a were those of attendees on TCP, in the first 5 s of the meeting, and so was that on 3e4684a
([admission.md](admission.md#a-small-burst)). The failures on 1a506c5 were failovers ([outages.md](outages.md)).

### What the check found

**A failover in a region of this size cost seconds of audio.** With e250e6b the region had 92.7% of its audio, with gaps of 6.7 s,
while it sent as little as 300 kB/s of a floor of 2,025. The cells that took over had lent 70% of their rate to the failed one.
And a cell that refused 300 audio requests a second got no loan, while its sibling borrowed for video. 177bb50 fixed both.
The first version of this test had hidden it: all attendees had one address and so one server, and all had UDP.

**Many attendees without UDP lost audio.** `-promises.udp-blocked=35` gave 92.3% with gaps of 3.1 s on 31697dd,
and failed continuity. It lost some audio without any fault, because seeds' video is paid first. The later runs do not include this variant.

### Under a flood

Continuity failed in the test at the cap, and its limits are unchanged. The probes took the tokens that would carry a failover:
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

0.9 is kept, and applies only above 5% of the rate; its one run gave 99.01% and 165 windows. The test's two limits pull against each other. What remained was lost in failovers in which
the mesh's video stopped; [outages.md](outages.md) has the fix.

A like collapse of the budget without an outage is not fixed. It fails `TestAudioSurvivesAThirdThatHearsNoPeer` on seeds 3 and 6 of the first six (82% and 90% of the worst attendee's audio),
and on its own seed 1 after a small change of timing. Keeping 80% of the floor from rescues of the lowest priority changed nothing.

### An error of the checker

One run reported a window at 104.7% of the cap. The checker had treated the frames after a late key frame as undecodable,
while the definition asks only that the key frame was handed over. It missed about 20 MB of delivery when the second program
started, which is 5 MB of that window's limit of 22 MB. The record was not kept; by that estimate the window was at 85%.
Another model reviewed the correction (80bc9d2). The next run had no such dip, and its worst window was 87.3%.

### The first version

It had 80 + 16 attendees and no cut-offs, and no violation in four runs. On 8f8bba8, audio was 99.62% on time, and the worst
window at 88% of its limit was under the floor.

## Review of the changes from 7a7f914 to 1a506c5

The third model read the changes, and reproduced two faults in `servertest`. Neither broke one of the five promises.

| Fault | Measured | Fix |
| --- | --- | --- |
| Each handshake from a new address refunded the limiters of probes and handshakes. One token on two addresses so let a flood of probes take the budget. | 12 attendees played 78% of the audio and 43% of the main video. On 7a7f914, and after the fix, 100%. | 2e79bf6 counts one handshake a second for each person. |
| An attendee accepted a `DelayNotice` from any supplier for any chunk, and never reported the sender. | One relay's false notices raised the egress for 16 attendees from 360 to 703 kB/s, on four seeds. Playout stayed whole. | c982755 accepts it only from the stripe's supplier, and counts it as slowness. |

No changed test is weaker. The tests of VP8 and of `standin.Reseal` went with that code, and the new rule for `recovery_s` (08490db) is stricter.
The decoder of `--set` and the usage report in heartbeats had no fuzz target of their own, and now have one.

### Fuzzing

Each run took 10 minutes with one worker, and none found a failing input. The parsers did not change between 21d6698 and 1a506c5.

| Package | Target | Executions on 21d6698 | On 1a506c5 |
| --- | --- | --- | --- |
| `wire` | `FuzzAcceptedMessagesRoundTrip` | 5.2 million | 7.7 million |
| `settings` | `FuzzAcceptedAssignmentsAreIdempotent` | 951,000 | 7.0 million |
| `rescue` | `FuzzReportKeepsTheLimitFinite` | 8.6 million | |
| `rescue` | `FuzzSummaryNeverLowersTheFloor` | | 13.9 million |
| `ingest` | `FuzzCorruptMessages`, a meeting per execution | 3,103 | |
| `server` | `FuzzAttendeeMessages`, a meeting per execution | | 727 |
| `session` | `FuzzHandlePacket` | | 2.9 million |
| `gateway` | `FuzzOffer` | 224,000 | 339,000 |
| `console` | `FuzzRequest` | | 283,000 |
| `config` | `FuzzDeploymentRoundTrip` | | 295,000 |
| `media` | `FuzzAcceptedStreamIDsRoundTrip` | 12.5 million | |
| `recording/matroska` | `FuzzParseFrames` | 11.2 million | |
| `recording/protocol` | `FuzzParseMessage` | 8.1 million | |
| `recording/segment` | `FuzzParseFiles` | 5.1 million | |

The second run of `settings` exited with `context deadline exceeded` at its 600 s, and wrote no input. The package uses no context, so the error is the fuzzer's own timeout.

By default the fuzzer minimizes each new input for up to 60 s, in which a single worker tries nothing else. The runs on 1a506c5 used `-fuzzminimizetime 1s`.

### Files of the previous version

A build of 7a7f914 ran the demo for 15 s, and then a synthetic speaker whose servers were killed 5 s before it. A build of bcbed7b read the files.

| Files | Result |
| --- | --- |
| Recording | Both builds export the same 4,312 chunks into identical playable files. The `.seg` files have equal sizes, and a random salt. |
| Keys, configuration files, tokens, data directories | Six new servers start without a warning, and accept the old speaker's and operator's tokens. |
| Spool | The new speaker resends it. The export is complete, with no gap. |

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

## Commands and playable files

The control log, the on-air rule, the export and the storage were rebuilt after df5f54c. A model that wrote none of them added a third
meeting, `TestPromisesHoldForCommandsUnderFaults`. The two earlier meetings and their limits are unchanged.

| Promise | Checked |
| --- | --- |
| Nothing from before the start, after the end, backstage, muted or after a removal is in a file. | In the bytes of every exported file, with no tolerance: from the entry's time until its reversal is sent. |
| Attendees get nothing off air once the speaker or their servers have the command. | For every played frame |
| All saved on-air media is in its speaker's files, but for 250 ms around a command and video before the next key frame. | In the packets that ffmpeg reads. It must also decode every file without an error. |
| The programme has a voice and a picture whenever saved on-air media exists. | Within 200 ms and 1 s |
| A connected speaker learns that it is on air. | Within 1 s, so that marking everything cannot pass. |
| A complete command is on every server that answers. A stored one survives any order of restarts. | In the console's state of all six servers, every 100 ms |
| Of two concurrent commands, off air wins. | In the files and at the attendees |
| A refused command changes nothing. A live meeting cannot be deleted. | Five refused commands are in no log. Two refused deletions cost no chunk. |
| A removed person is not admitted. A deleted sound check stays deleted, and the meeting after it is recorded. | Yes |
| Order, saved chunks and late audio | As in the other meetings |
| Clock drift and steps, power loss, revoked operators, a foreign directory, a refill's speed, other speakers hearing a muted one | No: only the relay's own tests cover these. |

Five speakers publish the demo's H.264 and Opus clips to 80 attendees. Each frame carries a serial number in Opus padding or an SEI
message, so it can be found in any container without the export's own reader. What is off air follows from the producer's record alone.
The MP4's audio is mixed and transcoded, so only its picture is traced.

| Second | Fault and commands |
| --- | --- |
| Before | A sound check is recorded and deleted. |
| 1 to 9 | Speakers go on stage before and after the start. A mute. An attendee's and an operator's commands and a deletion are refused. |
| 11 to 19 | A speaker is cut off, and misses a move backstage, a mute and both reversals. |
| 22 to 28 | The regions are partitioned. Each takes a speaker of the other off air, and one side then brings its own on stage concurrently. |
| 33 to 38 | One server loses its links to all others, and accepts a mute. It refuses a move on stage. A deletion is refused. |
| 43 to 48 | All disks are full, around a move backstage. |
| 52 to 69 | One server misses three commands, and then all are killed. It starts first, with one on an empty disk. Two speakers restart meanwhile, and a removed person tries to join. |
| 79 | One bit of a stored move backstage flips and half of every segment is zeroed, on a stopped server and on a running one. A speaker is removed. |
| 86 to 95 | The meeting ends while a speaker is cut off and a server is down. All are killed, and that server starts first. |
| End | Exports from all servers, and from the damaged ones with one sibling each |

Every run corrupts its record in eight ways. Two bugs were also planted in the product. An export that ignores the log gave 6,971 violations
of `off_air_exported`. A start without the catch-up gave `command_lost` and `removed_attendee`.

### Results

The meeting with commands had no violation in the three runs of the finished checker without overload, with a load average of 10 to 40 on
32 cores. Each owed about 24,350 frames and had 23,700 off air. Attendees of the two regions played about 350 and 630 off-air frames while a cut link
kept the command from them, which the promise allows.

| Commit | Meeting | Audio on time in region 0, longest gap | Windows near the cap | Result |
| --- | --- | --- | --- | --- |
| 8a3d991 | Faults | 99.55%, 920 ms | 0 | Pass |
| 8a3d991 | At the cap | 99.24%, 200 ms | **0** | Fails the guard of 100 windows |
| Before a3cf24a | Faults | 99.69%, 200 ms | 0 | Pass |
| Before a3cf24a | At the cap | **98.13%, 4.48 s** | **0** | Fails, when server 1 is cut off after the pause. The longest stall was 11 ms. |
| fe28c37 | At the cap | 99.75%, 180 ms | **1** | Fails the guard |
| Before a3cf24a | At a larger cap | 99.71%, 740 ms | 143 | Pass |
| d2bcdfa | At a larger cap | 99.75%, 200 ms | 131 | Pass |
| cca7e01 | Faults | 99.77%, 160 ms | 0 | Pass, as did the meeting with commands |
| cca7e01 | At the cap | 99.51%, 260 ms | **0** | Fails the guard. The fullest window has 60.1% of its limit. |
| cca7e01 | At a larger cap | 99.74%, 160 ms | 126 | Pass |

No window exceeded the cap. But the new pool leaves about 40% of a cap unused if that is three times the floor, so the meeting of 120 no longer
proves anything about the ratio, and its guard says so. A meeting of 220 under a larger flood was added, and meets the guard. The small one is
unchanged, since only it showed the gap of 4.48 s. One good run after a3cf24a does not prove that gap gone.

Five runs at once, at a load average of up to 141, all **failed** with late audio, and the two earlier meetings with missed audio. Their speakers
also captured fewer frames, so the process itself had stalled; the test now logs that. None lost, leaked or reordered anything.

The checker's own error: it stamped each frame when its goroutine ran. After a stall, several frames had nearly one capture time, and the
export dropped one as clock drift. Frames now have the clip's regular times, as an encoder's would.

### What the review found

The meeting broke no promise. These came from reading the caveats and the changed tests.

| Fault | Fix |
| --- | --- |
| A version 1 recording exported whatever a server had aired, also a backstage speaker behind a partition, as complete. | If a server aired frames more than 2 s after an off-air command, that period is withheld. Dropping it silently was rejected, since the calendar can be wrong instead. |
| A foreign directory of df5f54c was accepted if its server started before the others. | It needs a majority of the region, as after new keys. That removed a special case. |
| A speaker's agent without the servers' time accepted that speaker's links of any age. | It refuses an expired link that is older than its own. |
| Behind a slow backbone the console showed 77% picture for the checker's 48%. No speaker was selected, so nothing was owed. | The picture is owed while media arrives too late. |
| After all servers of a region were down, the console was 3 points too high for audio and 6 for the picture. The test's tolerance hid it. | Both partial seconds and the wait for a key frame are owed. The error is under 0.5 points, and the test allows 1. |
| A speaker on a 300 kbit/s uplink moved to TCP, and the audience heard 64% instead of 95%. Only the figure test showed it, by accident. | Its author made a speaker stay on UDP above 42 kbit/s. |
| The test of 4,000 joins in 1.5 s had been replaced with 2,000 in 7.5 s. The old one failed with `egress_cap`, at 37.6%. | Not fixed. The test is restored, and fails. |
| A test of reports failed under load. It replaced a disk as soon as the sibling had any copy, which could be an outdated one. | It waits for equal versions. That cause is from reading; 48 runs of the old test passed. |

Three checks had been lost without need, and are restored: that the limited video layer stays decodable, that a stream's first picture waits for
one frame at most, and the rules for version 1 frames that no server saw. Two tests of reports that nobody had seen fail do fail without their fixes.

These caveats stay, since each fix would be worse:

| Caveat | Why |
| --- | --- |
| A WHIP offer replaces the publisher before it connects. | Otherwise a second page could show muted while the first is on air. |
| A producer's removal of an operator lasts for one meeting. | Otherwise a producer could lock every operator out for good. |
| A `role` column of `attendee` and `speaker` needs no flag. | It is the documented format, and the command names every speaker. |
| An Entra ID member needs no verification claim. | The directory sends none by default, so everybody would be refused. |
| A joiner may glimpse earlier slides. | They were on air, and the decoder needs them. |
| `programme.mkv` has one voice at a time. | It is not transcoded. The MP4 and the speakers' files have all. |
| Audio that never reached a server is counted when its speaker is heard again. | Until then it cannot be told from a stopped program. |
| A command is complete only when every server has applied it. | A server that is cut off may still be airing. |

### Why the larger cap has under 100 windows near it

Replies to probes have the lowest priority, which leaves 75% of the pool's depth. So the flood reaches 77% of the limit, barely over the guard's 70%, and each
server fault stops it for seconds. One run had 61 such windows, with 99.43% of the audio on time. With a reserve of 40%, one run had 137 windows, up to 84.5% of the limit,
and 99.01%. Another was starved of processor time. The reserve protects audio, so it stays; the test needs demand of a higher priority.
