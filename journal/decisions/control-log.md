# The control log

## Problem

At df5f54c a command returned 200 before it was on any disk, a hybrid logical clock ordered the commands, and a starting
server trusted its own file after 1.5 s. With real processes: a server that had missed a removal admitted that person after
a restart; commands given on full disks returned 200; one flipped bit went unnoticed; a removed operator could still delete.

## Durability

| Option | Result |
| --- | --- |
| Consensus over all servers | A partitioned region could not mute its own speaker. Rejected without a trial. |
| Apply every command only once it is durable | A full disk would keep a speaker on air. |
| Apply every command at once | An on-air command that is later lost leaves aired media that no log permits. |
| Off-air commands at once, on-air ones once some region has them on two disks | Chosen. |
| The same, but each region waits for its own two disks | A region with one server left could never go live. |

An on-air command is refused when no region could store it. Left pending, a `go_live` would fire whenever a disk recovers.

"Complete" also requires that every server has applied the command, because a silent server may be airing behind a partition.
The cost: while one server is down, every command stays pending. The outcome therefore lists regions and servers separately.

## Order

| Option | Result |
| --- | --- |
| Lamport clock alone | It cannot tell concurrent from later, so the side with more commands wins a partition. |
| A version vector in each entry | One element for each process that ever issued an entry. The installation's log would outgrow a datagram. |
| Parents for each speaker only | Needs no causal delivery. But a `go_live` could overtake the `move_backstage` before it. |
| Parents in one graph, with causal delivery | Chosen. A set is described by its heads, usually one ID, which also serves for acknowledgments. |

Causal delivery delays an off-air command whose predecessor was lost, by one round trip. Each new entry travels with the two
before it, so that takes three losses in a row. A forced start declares the missing parents lost in an entry of its own; otherwise
no other server could ever accept the entries behind a damaged record.

## Acknowledgments

Heads in every heartbeat were rejected by arithmetic: 12 speakers that connect at once leave up to 12 heads in each of four sets,
about 400 bytes. They travel in a separate message instead, whose checksum the heartbeat confirms.

| Variant | Bytes in 6 s from a region of 8 servers without speakers (limit 150,000) |
| --- | --- |
| Send each change to all servers | 169,130 |
| At once only to siblings and the issuer, to the others in answer to a heartbeat | 156,656 |
| The same, and nothing before the first command | Under the limit |

## Catch-up

The first idea was that any running server may vouch for a starting one. The random test fails with that rule: the running server
is cut off, the other two acknowledge a command, and one of them returns with an empty disk and meets the stale one. So a server
vouches only while it is synchronized with all siblings but one.

The cost is in a deployment of one region of three. While one server is down, a second cannot restart without `--force-start`.
An intact file cannot be told from a restored old one, so the second server's own disk proves nothing.

A region of one server has no siblings to ask. "All siblings" would let it start from an old disk, so it needs another region.

## Readiness

A server that reaches no other cannot tell being cut off from being the last survivor. The speakers can: they prefer a server that
reaches others. So an isolated server stays ready while it is a speaker's forwarder, or if no speaker was present. "Unready whenever
isolated" would take the last survivor out of the load balancer.

## Operators

A producer's removal could have revoked the subject for the whole installation. Then removing an attendee would bar that person from
ever operating, and one meeting's producer would hold power over all others. A removal blocks all of a person's links while that
meeting runs, and only an operator can revoke for good.

## What a speaker follows

A speaker follows the longest log among its servers. It also keeps each mute, move backstage, removal or end that any server reports, until a log that has that command lifts it. While the longest log has not said whether it lifts one from a shorter log, the affected frames are saved and not sent live. The meeting is live if any of the logs says so. One that some server can lack, also in the fallback region, outlasts a restart of the speaker's program, unless it is an end that only one server has.
If a pending one is lost, it ends once all servers lack it, or when a producer moves the speaker on stage while no reachable server has it.
