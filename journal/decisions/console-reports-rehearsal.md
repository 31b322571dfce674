# The console's figures, and the rehearsal

## Totals that survive restarts

The cells count from 0 at each start, and a report must cover servers that restarted, died or lost their disk.

| Option | Why not, or why |
| --- | --- |
| The serving server polls all counters and keeps the totals | Totals would exist only while some server polls, and two pollers disagree after a restart that only one saw. Always-on polling is 306 requests a second among 18 servers, most across oceans. |
| Put the figures into the control log | That log is bounded at 20,000 entries and gossiped in datagrams. One report has 40,000 rows. |
| One growing part for each run of each server (chosen) | A restart begins a new part, so no counter is ever reset or subtracted across runs. Merging copies is taking the highest sequence number, so a region's servers can copy each other's parts without coordination. |

Live figures are each server's own 5 s of growth, so they have no counter to reset either. Servers poll each
other only while a console is open, each from its own goroutine, so a silent server delays no other.

Samples are taken on whole seconds of calendar time. With a free-running ticker, a 2 s step could hold one or
three samples, and the peak audience would be wrong by half. A timeline doubles its step when it is full, which
bounds a part: a 3-hour meeting stays within 360 steps.

Attendees are sampled once a second rather than reported when they leave. A list of departures would grow
without bound in the simulator, where nothing reads it. The price is that a visit shorter than a second may be
missed. With 2,222 attendees in 100 sites a sample takes 0.4 ms, and a save after an hour 11 ms.

## Rehearsal

It must use the real ports and agents, and must not reach the meeting's recording or report.

| Option | Why not, or why |
| --- | --- |
| A phase of the meeting, with synthetic speakers | The layout, the recording, the speaker's spool and admission would each need an exception, and one mistake would send backstage speakers to laptops that hold only a rehearsal token. |
| A second set of machines on other ports | It would not test the firewall rules that the meeting needs. |
| The operator renames the meeting and restarts 18 servers | Not one command, and idle agents have no token for it. |
| Each process closes its server and opens another, with its own name, key and directory (chosen) | No protocol package knows about rehearsals, so nothing can leak. The switch takes about 1.3 s. The price is that meeting links do not work meanwhile. |

None of the rejected options was built. Idle agents poll for a rehearsal rather than hold a connection: once a
minute is 37 requests a second for each of 18 servers with 40,000 laptops, against 2,200 permanent connections.

## Wrong guesses

- The console first labelled refusals as over budget. Two attendees that joined before the meeting was live
  caused 18 of them with no load at all: the cell also counts requests for data that it does not hold.
- The link to the reports first stayed on the page's own server, which is dead after a failover.
- Separate machines and keys did not quite isolate the rehearsal. Its last agents dialed the reopened meeting,
  whose refusals cost 540 bytes of egress, and that began the report of a meeting with `start_live`. A second
  with egress but no audience is now left out.
