# Meetings without restarts

## Problem

The meeting was a key of `deployment.yaml`. Each new one took an edit on 18 machines and 18 restarts, and its links had to be issued within 14 days of it.

## Where the meeting changes

| Option | Result |
| --- | --- |
| The machines switch meetings in place | Every part with state (cells, layout, relay, budget, store) needs a reset that the simulator never exercises. Rejected without a trial. |
| The process closes its server and opens another, as for a rehearsal | Chosen. The core sees an ordinary start, which the campaign covers. |

The installation's log holds the schedule. `start_meeting` counts as an on-air command: if it took effect before it was durable, a restart could
return the servers to the previous meeting while the next one was live.

## A server that missed the start

Servers of different meetings refuse each other's sessions, so the log cannot reach a straggler.

| Option | Result |
| --- | --- |
| Link servers of all meetings, and tag each message | Media of two meetings on one link, and reachability would no longer mean "has my commands". |
| Poll the others' logs over HTTP | A second replication path, which a certificate problem would block. |
| The dial's credential names the latest selection | Chosen: 10 bytes and a name. Selections only rise, so a replay is harmless. |

## Catch-up

The first design reused the rule of a restart. Then a start in a region of three with one server down left the other two waiting for ever, and the console
with them; the return from a rehearsal had the same defect. The rule wants a whole region because a file may be an old copy. Memory cannot be, so a replica
hands its logs to the next one of its process, and all but one of a region then suffice. A meeting that is started again does not qualify, since the process may
never have had its log. That start is refused unless a whole region answers.

The random test with switches failed on seed 1177 of 4,000. The first guess was a concurrent start that makes servers leave a meeting without an entry that says so.
That gap was real and is closed, but it was not the cause: the test's transport called a healed peer reachable before its next heartbeat, so a server vouched with a
stale report. Real links do not. With that corrected, 10,000 seeds pass.

## What a start does to the current meeting

Ending it always was simplest, but a wrong click would void 40,000 links. So a meeting that has not gone live is set aside, and a live one refuses the start. Going live
takes two disks of a region, so all but one server of every region can vouch that nothing is live. With fewer answers the start must be forced, and the schedule never forces.

A deletion loses against a concurrent start. At first the later entry won, so canceling a meeting in one partition would have deleted the report of the meeting
that another partition had held.

## Links

An expiry computed from the schedule would need the servers when links are issued, and break when a meeting is postponed. A token is bound to its meeting anyway, so the default is
now the year 9999, which the released format carries. A producer's link can export, so the servers end it 14 days after the meeting.

## Retention

It reuses the two phases of a deletion. The server that coordinates signs its own token, and every server checks the expiry by its own log and calendar. One wrong clock therefore
delays a deletion and never causes one. No server leads the schedule: each checks at random intervals, and a repeated command changes nothing.
