# A lost region

Attendees and speakers of a region without servers had nothing.

## Choice

Each server of the fallback region keeps separate cells, a separate table and a separate egress account for each guest region, so
two audiences never become neighbors. Both regions share one region clock. The loss is then an outage with surviving links, and the
return an ordinary move. A speaker saves on two servers of one region, since regions seal alone.

Not built: one tracker for both audiences, which would need the region in every placement rule, and separate clocks, since a new
timeline discards buffered media.

## The return

`region-outage` with an outage of 12 to 18 s, seed 46, one run each. The figures are the worst second around the return. The rows
are not of one commit, and the last three have link renewal, so they do not isolate each change.

| Variant | Pages | Audio | Main |
| --- | --- | --- | --- |
| All groups move at once | 400 | 99.71% | 95.6% |
| The same | 2,000 | 99.31% | 89.2% |
| The move sets `Join.IsReturning` (dropped) | 400 | 98.44% | 9.5% |
| The next primary is first the backup, and groups move in turn (kept) | 400 | 99.99% | 89.9% |
| The same | 2,000 | 97.20% | 75.5% |

The kept variant is not shown to be better at 2,000 pages. Neither meets the target.

## What failed

- A page cannot tell a dead region from a queue of handshakes, so one that joined during the outage waited about 19 s. The server that
  gives it its configuration now says that the region is lost. An agent still waits.
- A browser sends STUN keepalives for as long as a link lasts, so links from the outage kept crossing to the fallback region. They
  are now closed after the return, which probably causes the loss of main video in the last row. Opening the replacement first was not tried.
- The spool's pacer took the longer route for a queue, and speakers dialed after 1.2 s: 96.1% was saved in time. With a reset of
  the pacer and a dial after 230 ms, over 99.9% is.
- Egress transfers of 32 servers could exceed one packet, so their totals are sent modulo 2^32.

## Steps of the change to a fallback region

The silence of their servers may be a queue of TLS handshakes or a policer, so attendees first ask by HTTP. A newcomer also asks the fallback region whether it has the audience.
The lost region has its own cells and egress account there. That account takes half of the floor while attendees return current manifests of a region that it does not hear. Both regions share one clock, so the return is an ordinary move.
Those cells always admit. While they hear the region's coordinator, they assign its table, and an attendee stays only until a server of its own answers.
