# The fault campaign

## Design

The campaign needs thousands of runs, so a trial is small: about 20 attendees for 35 simulated seconds, which
costs about one second of one core. Independent random faults rarely meet, so half of them start within 500 ms of
another one's start or end, in the same region. A failure is reduced by removing groups of faults of halving size.
Most reduce to fewer than five, which made the causes below quick to find.

Two planted bugs shaped the trial. Ignoring the budget is invisible while the floor covers everyone, so one
meeting in ten puts 24 attendees, most behind proxies, in one region. Acknowledging before fsync is invisible
unless the holders lose power together, so every trial ends with all servers losing power.

Planted bugs are compiler overlays, not switches in the product. Each is found within the first 20 seeds.

## What it found in the relay

| Symptom | Cause | Fix |
| --- | --- | --- |
| Thousands of audio chunks played at 570 to 585 ms | A speaker's first clock samples crossed a standing uplink queue, so its capture times were too late by half of it. | An uncertain offset errs early. |
| Audio played at 620 ms | A server paused just after its restart. Its first heartbeats from other regions waited in the socket, and looked like a longer path. | Round trips that span a pause are no samples, and the handshake also bounds the path. |
| A superseded program never saved its last chunks | Resends yield to live media while the loss estimate is high, and without live media it never fell. | It counts only while video flows. |
| A third of main video for six attendees, with no fault | Nominal stripe rates and a fixed split of the floor. | See [floor-lending.md](floor-lending.md). |
| Attendees with no picture | Sibling cells kept their floor for main video. | Urgent loans. |
| 600 ms of audio lost, long after the faults | Loss comes in bursts of packets, so on an uplink with three packets a second one burst took every renewal of a server-fed attendee, and then its requests to the backup. | Planned stripes last as long as the membership. |
| A timer left in the past | The tick moved the region clock after the manifest timer had been served. | Reordered. |

For the attendees with no picture, the first guess was the tracker's growing promotion hold. Shortening it for
members without a picture changed nothing in that trial: the cell simply had no budget. The change stayed, since
the hold can reach 2 minutes.

Before attendees existed, 3,300 seeds with only speakers and servers found no violation. Every late chunk needed
an attendee to become visible.

## What it found in the checker

All were false reports of `rescue_priority`. The rule speaks of audio that a server "holds and could deliver",
and the checker sees only packets.

- A TCP attendee that hears nothing fills its window, so the server's answers never reach the link.
- A refused video lease has no chunk key, like refused audio.
- A duplicated request counted as a first one when the original's answer was the first evidence of holding,
  or when its range covered a manifest that was published in between.
- A server that restarted within 30 ms, or changed its timeline, no longer held what it had sent. Guessing
  restarts from gaps in the manifest series missed these; the simulator now reports them.

## A rule that was wrong

Main video and thumbnails were first required 10 s after the last fault. That contradicts the attendee's deliberate
20 s hold after failed video, which exists to limit quality changes. Lowering the 60% limit would have hidden stuck
attendees, and waiting 100 s in every trial would triple the cost. A trial that fails only those two checks runs on
to 100 s and must then pass all of them. About 2 trials in 1,000 do so. Audio, the picture and saving are still due
after 10 s.

## Result

At commit 5529434, seeds 1 to 5,000 all passed in 13 min 20 s on 8 cores (1.3 s of CPU each); 9 of them needed the
longer recovery. These are the seeds on which the faults above were found and fixed. Each earlier pass over new
seeds found a few failures per thousand, so other seeds will probably find more.

## New seeds

Seeds 30,001 to 35,000 and others gave 13 failures, and 10,500 further seeds two more.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `rescue_priority`, four seeds | The checker timed video when it left a TCP queue, long after the grant. | It judges writes. A review then closed three exemptions that were wider than needed. |
| Nothing saved for 15 s | A speaker was paused during a handshake, and waited twice that round trip before it dialed again. | The wait is bounded. |
| Thumbnails for good, or no picture | Lending between cells. | See [floor-lending.md](floor-lending.md). |
| No picture although others had thumbnails | Six displaced thumbnail stripes did not bring the plan under the share for promotions. | A picture may replace as much video as it costs. |
| 440 ms of audio lost, long after the faults | One burst on a quiet uplink took three reports. Media from the server hid that their pings went unanswered. | An unanswered report is resent. |
| No media at all after a join | The directives came before the first clock sample, and no later event sent the demands. | The first sample sends them. |

Most of these seeds passed after any unrelated change, so each was traced on the build that had failed.

The longer recovery is now 45 s instead of 100 s, for at most one trial in 500 instead of one in 100. Four of about 10,000 trials used it.
The speaker's audio limit on an uplink without room for main video is 150 ms again: main video that had just failed to fit raised
the uplink's target delay at every key frame. Shrinking the window by the bytes sent outside it was tried first, and delayed thumbnails to 309 ms.

On commit 63a3b64, the unused seeds 60,001 to 65,000 gave one failure: a member that shedding had left without a picture waited the
4 s hold for another. With a wait of 1 s all 5,000 pass (11 min 44 s on 11 cores), and none needs the longer recovery. One failure in
5,000 new seeds is therefore the rate to expect.

A review found the allowance stricter than the one it replaced, but counted only by the command: in `go test`, any number of trials
could use it. The fixed trials now may not. The command keeps it, because the attendee's hold of 20 s still exists.
