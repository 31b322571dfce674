# The promises, checked against what clients sent and received

The author of this check wrote none of the relay. Five meetings ran on 48f110d7, each with two regions of three real server processes in a
network namespace of its own, on one host of 32 cores at a load average of 12 to 25. Its pages still had the WebAssembly module of 142c7c7. **No record breaks a promise. One meeting fails its
test,** because it comes near the 25% too rarely ([below](#what-failed)).

## Method

**Agents.** Four meetings are those of `internal/testbed/promisetest`, unchanged, with 80 to 236 attendees.
[independent-check.md](../decisions/independent-check.md) has their faults and checks.

**Pages.** The fifth has a new recorder and checker in JavaScript, which share no code with the repository and are not part of it. Two speakers and six
attendees each have a Chromium process. One speaker stays backstage and rejoins 30 times. A producer, 2,000 voters and 300 askers use the HTTP API of random servers.
A third of the votes and all questions are sent twice at once, and a quarter of the voters change their vote.

- A frame is identified by its last 40 bytes: at the speaker's encoder, at each attendee's decoder and in each exported file. Video frames whose
  last bytes are not unique are left out.
- The microphone has a 30 ms burst every 250 ms, at one of 16 frequencies. A worklet dates it at the speaker's input and at each attendee's output, without devices' latency.

| Second | Fault or command |
| --- | --- |
| 8 to 28 | In each region, one server is killed for 3 s, the next paused for 3 s, and the third isolated for 4 s. |
| 13, 27, 89 | The speaker is muted or moved backstage for 2 to 4.5 s. |
| 34 | Every TCP connection that carries a packet within 300 ms is reset. |
| 41 to 50 | The speakers' three servers get SIGTERM and restart in turn. |
| 57 | An attendee is removed, and then calls every server twice a second. |
| 59, 66 | The speakers' servers pause for 1.5 s. The regions are partitioned for 3 s. |
| 77 | All servers are killed. One with an old disk and one with an empty disk start 2 s before the rest. |
| 96 | The end, an export and a replay. The replay's server is killed, and its page reloaded. |

## Verdicts

| Promise | Agents | Pages | Verdict |
| --- | --- | --- | --- |
| Order, and no wrong chunk | No violation; every gap is a skip | 32,104 frames | Holds |
| Saved chunks are exported | 367,191 chunks, also without one server of each region | The export exits with 0 | Holds |
| No late audio | 1.71 million frames owed, at least 99.75% played in each region, none after 511 ms | 1,814 bursts, none after 519 ms | Holds |
| Egress in 5 s windows | At most 88.9% of the floor, and 79.1% of the 25% | | Holds; the ratio is weakly tested |
| Retry hints, audio before video | 10,387 refusals, 201 of audio | | Holds |
| One copy between regions | Wire bytes are 0.84 to 0.97 times the published payload | | Holds as a total |
| Nothing off air is played or exported | 23,707 frames; 967 played before the command reached a region, as the manual allows | 6,303 frames, none played | Holds |
| On-air media is in the files | 24,336 frames | 6,238 frames | Holds |
| Complete commands survive; refused ones change nothing | 36 commands, 5,133 states read | 10 commands on all six servers, and one refused | Holds |
| A confirmed vote counts once | | 3,334 requests, 275 of them retried: exact totals on each server and in `polls.csv` | Holds |
| A confirmed question counts once | | 601 requests give 301 rows; a page asked one as all servers died | Holds |
| Voters and anonymous askers are not named | | None in 174 files of logs, disks and the export; the same scan finds named askers in 8 | Holds |
| Removal | Never admitted, also by stale disks | Last frame after 189 ms; questions and the replay are refused | Holds |

Pages lost no more than 60 ms of audio at a time to a single server's kill, pause, isolation or SIGTERM. They lost 100 to 280 ms to the TCP reset, which also hit the speaker,
1.5 s to the pause of a region, 3 s across the partition, and 2.4 to 3.8 s to the kill of all servers.

The camera delivered frames after all 32 joins. The replay played from another server 1.3 s after its own was killed, and a reload kept its position.

**The checks can fail.** They detected all 65 corrupted copies of the agents' records, and all 17 of the pages'. Those include a repeated frame, late bursts,
a muted frame played or exported, a missing frame, a lost command, an extra vote, a lost or doubled question and a named anonymous asker.

## What failed

- `TestPromisesHoldUnderFaultsAtALargerCap` requires 100 windows above the floor and at 70% of their limit. It had 87, and 70 on 142c7c7. A third more probes gave 97
  and the same egress, so the test stays unchanged and failing. No window exceeded its limit.
- The first checker of pages counted a removed attendee's 200 from `GET /api/peer` as admission. That answer has only the module's URLs, the regions and the
  settings, and every server publishes its deployment. The check now requests `/api/events`.
- The first burst detector counted zero crossings, took some bursts for their predecessors and reported 750 ms. It now takes the spectral peak.

## Not checked

- Scale: the 25% of a whole meeting of 1,000 or more, rescue storms, congestion, churn and 100,000 votes.
- Pages' egress and explicit skips. Pages on delayed, lossy or narrow links, over TLS, or in other browsers.
- Power loss, since SIGKILL keeps the page cache. Clocks that differ or drift. Each chunk's crossing of the backbone, which is encrypted.
- Video's drop to thumbnail quality. Peers that drop a removed attendee who ignores the removal.
- Fallback regions, offices, WHIP, WHEP, RTMP, SRT, screens, captions, cues, invitations, sign-in, reports, backups, final deletion and upgrades.
- The sound of `programme.mp4`, which is transcoded.
