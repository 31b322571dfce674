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

## Commands and playable files

5,000 seeds passed on a build that exported backstage speech and lost acknowledged commands, because no trial gave a command and
the checker judged only chunks.

### Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| How commands enter a trial | A list of their own, or faults | Faults, drawn after the old ones. Shrinking and replay needed no change, and the seeds that once failed keep their meetings and indexes. Starting waiting is a fault too. |
| What is owed after random commands | Follow the outcomes, or restore the stage | The producer restores it after the faults, and repeats a refused or lost end or removal. What is owed then follows from the trial, and the liveness limits stay as they were. |
| Which of two commands is later | Their times, or what the second server knew | What it could report when it accepted the second. Times cannot tell concurrent commands, of which off air must win. |
| Whether a marked frame is owed | Trust the mark, or bound it | Trusting it would pass a speaker that marks everything. A marked frame is owed once the speaker had 1 s of prompt saving after the reversal. |
| Tolerance for leaks | The error bound, or none | None. The bound only excuses omissions. |
| Withheld media | Accept what the export names, or bound it | Accepted only if the record shows that clock readings can have been lost. Otherwise an export could withhold everything. |
| Damage while a server runs | Export its log from memory, as a running server does, or from its disk | From its disk, with another server down. Reading memory would have hidden the two repairs below. |

### What it found

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a partition healed, a region heard 0.2 to 0.3 s of a backstage speaker. 2 of 400 seeds. | It had the command, which names a person, but not yet the entry that binds the speaker's ID. An unbound ID was on air in a meeting that starts live. | An unbound ID stays off air while a command can concern it. |
| The programme had no picture for seconds, although a speaker was on air. | It followed a region's shot of a speaker whom the other side had moved backstage, or who was removed. | The picture leaves a shot that has no frames. |
| Damage to a running server's control log, and 30 s later the loss of a sibling, withheld the recording's end or all of it. | Nothing read the log back before the next start. | The logs are read back every 5 s. |
| One flipped bit in `rec-server.json` hid a whole directory from the export. | The file had no checksum and no repair. | It has a checksum and a copy, and the scrub restores either. |
| A start of a speaker's program was misplaced in the programme. | It numbered frames before any server had read its clock. | It waits for a server's confirmation. |
| 0.8 s of saved media was in no file, and the export named nothing. | The threshold for naming measured the frames, and the epoch ended early in a wide bound. | It measures the bound. |
| A 6 Mbit/s encoder left 7,500 chunks unsaved after 18 s on a 20 Mbit/s uplink. Found by a fixed trial. | Frames above the rate limit travel as resends, whose rate stayed near 1.5 Mbit/s. | The rate doubles up to what those frames need. |
| The socket runner's servers had URLs with emulated addresses, which going live would have dialed. Found by reading. | The consoles call each other outside the link emulator. | The URLs name a loopback listener of the worker. |

Three conditions could not be removed, and are in the promises. Frames from before a program's first contact take the state of that
moment. A restart that loses the latest clock readings widens a command's bound, in a few trials of 1,000. A program whose clock no server
recorded is dated by the calendar. Clock readings in the speaker's spool would narrow the last two; that was not tried.

### The checker's own errors

- It counted a removed attendee's unanswered requests as `rescue_priority`.
- The last power loss left the only server of a region down, so no export could have that region's log.
- Skipping the catch-up was not caught in 300 seeds. A command counted for a region only once all its servers had applied it, which
  excluded exactly the server that was down. Counting a server that is down made it 1 seed in 300, since marks cover most such starts.
  Asking each ready server for the complete commands catches it directly.

After these fixes, the unused seeds 200,001 to 203,000 all passed in 7 min on 10 cores, and none needed the longer recovery.
Seeds 210,001 to 211,000 then gave four failures, all in the programme's coverage, with every frame in its speaker's file:

- Twice the shown speaker's program froze for 4 to 6 s, while no server saw anybody else. The export cannot tell that from a slide,
  which must keep the picture while another speaker talks. A limit on the hold was rejected for that reason. Recording each speaker's presence would tell them apart.
- Twice a program was dated by the calendar, 2 and 3 s off, so that its media overlapped other media. Where that can happen, the checker
  now measures gaps in the files' time.

Both were first made conditions of the promises. A review removed the first and most of the second:

- The export can tell a freeze from a slide. The gateway publishes a frame of a still picture every 2.5 s, and the recording has those.
  A longer pause now ends the picture. The checker had let any picture last until the next.
- The export took the calendar of whichever server saw most before the restart, and of whichever saw most after it. In the campaign those
  differ by up to 10 s. It now takes the difference within each server's own calendar, and the median of those. What remains has no
  measure at all: a calendar that is stepped while everything is down, or a program of which no server kept a note.

Seeds 220,001 to 222,500 gave one failure: nobody heard one speaker for the rest of the meeting. A server whose clock was 25 s ahead gave
the speaker a high epoch, which attendees played for 70 ms. Then all servers and the speaker restarted, and the next epoch was lower, so
players dropped it. The high epoch reached the recording from the spool, but only a new program's first epoch looked there. A server
now checks the recording every second, and the speaker starts a new epoch. If no chunk of the high epoch survives on any disk, only the
attendees know it. They keep the manifest that announced it, and return that to their cell when a lower epoch is announced. A bare claim was rejected,
because any attendee could then interrupt a speaker at will. Letting players return to a lower epoch would have changed the promise of order.

## Several cells in a region

When the servers began to assign attendees, a region of 40 became one group, and the campaign stopped covering several cells, moves,
splits and merges. Nothing noticed; `TestTrialsSplitAndMergeGroups` now would.

| Option | Cost | Chosen |
| --- | --- | --- |
| Meetings of 1,500 attendees, which split by default | About 150 s of CPU for a trial instead of 1.5 s | No |
| A switch for tests | The relay would differ under test. | No |
| Settings for the sizes of groups and the merge delay | Cells of two to ten members, whose budget is a part of the floor | Yes |

The first 870 seeds gave four failures, and the overloaded meetings, which are one in ten, failed most. The table has the seeds from 300,000 on
whose meeting is overloaded and splits. Each row includes those above it.

| Change | Trials | Failed | Worst attendee's picture, mean |
| --- | --- | --- | --- |
| None | 95 | 8 | 85.4% |
| A failed promotion releases its stripes. They had taken the room of the picture, so a member stayed at audio for good. Among several groups, a cell with members weighs at least as much as one that only servers feed. (Measured with that weight added, which cost narrow downlinks a point of picture in a cell of 24.) | 95 | 4 | 88.0% |
| A member whose planned main video expires unpaid is placed again at once. It had no picture until the plan was shed, 2.5 s later. | 95 | 1 | 92.2% |
| A cell may overbook three copies for 2.5 s, because the income of members that move follows them a second later. | 197 | 3 | 94.1% |
| Main video for a seed that earns nothing has the priority of a leaf, below the picture. | 129 | 1 | 95.4% |
| A member that has moved is not deferred like a new one. A lost planned chunk is resent as a repair. Measured with other changes of the tracker and the budget. | 252 | 0 | 96.6% |

One failure was the setup's. Two cells on each server at 1,200 kbit/s give nine attendees six copies, which is the whole floor, in a region that the
trial judges as one where the cap does not bind. Overloaded meetings therefore have one cell on each server, as they had before.

Income is still divided by weights and not by need. A server of a small region can refuse a key frame while its siblings use half of their part.

## Pages

The campaign's attendees are agents. With `browser_share` at 60% or 100% in its template, about 880 seeds gave one failure, which was the
emulator's: it did not report what a server wrote to a TCP connection that had ended, so an answer during a change of address looked like
no answer. Pages are not yet part of the default trials.

## A pending command and a region that restarts

Seed 500888, one of 5,000, failed `on_air_not_exported`. During a partition a region had acknowledged an unmute. Then all its servers stopped, and the
first to return had an empty disk and caught up from the other region, which lacked the command. For 0.6 s the speaker was muted again, and saw that.
The checker already allowed this for a pending off-air command, and not for its reversal, so it now allows marked frames in that one case.

The mirror image was a leak that the checker's allowance had hidden: with a pending move backstage, the speaker adopted the shorter log and attendees heard them until a
sibling returned. Making the empty server wait for a sibling was rejected, since a region with two dead servers could then never start, and an old disk cannot be told
from a current one. The first fix kept the speaker's marks while the server's log was shorter. A review broke it in both directions with one banner: an equal length leaked
again, and a longer lost log kept the speaker off air after a new move on stage. It also found the checker's allowance wider than the lapse. Now the speaker's ping names
the restricting command, and while a server is silent only one that has it, or has since got a move on stage, lowers the mark. A second review found that removals
were not named, and that an unmute lifted a move backstage; both have test cases now. Without a fix, the new test aired 1,225 backstage audio frames. A speaker's program that restarts in that time still follows the server.

## Withheld frames at the end of an outage

Seed 521327, one of the next 10,000, failed `on_air_not_exported` for two audio frames. Slow disks, an old disk and a power loss had destroyed the clock readings that date
`go_live`, so the export named 2.7 s as withheld, up to the first reading after the restart. The checker allows that for a speaker out of contact, which it infers from late saving. The
last frames before the contact returned were saved promptly, although nothing had been saved for over a second at their capture. Counting those as out of contact too made the seed pass, but loosened
the checker for every program without thumbnails, and was reverted. The seed is open; the last two batches below ran with a looser rule.
A first attempt, which asked whether a server ran at the capture, missed the frames from while the servers caught up. Trusting an unmarked frame
instead was rejected: a program does not mark what it captured before its first contact, if it was on air by then.

## Five batches of new seeds

| Commit | Seeds | Failed |
| --- | --- | --- |
| 5efbb40 | 500,001 to 505,000 | 500888 (above), and `liveness_picture` in 501300 |
| 55814e0 | 510,001 to 515,000 | `liveness_picture` in 510318, 510342 and 512013 |
| b269f0a | 520,001 to 525,000 | 521327 (above), and `liveness_picture` in 524604 |
| 5ad1460 | 530,001 to 535,000 | `on_air_not_exported` in 530134 |
| 598d832 | 540,501 to 545,000 | `on_air_not_exported` in 543653. The run of the first 500 was stopped unfinished. |

No seed played or exported anything off air, lost a command or lost a chunk. 530134 and 543653 are open too. In both, the export withholds 5 to 12 s from a speaker's first frame
because it cannot date a command. `--replay 530134 --faults=58,59,60,71,73,78,79,80` shows it with a move backstage at a partitioned server that then loses its disk.
