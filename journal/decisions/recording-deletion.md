# Deleting a recording

## Problem

Each server decided alone, by 5 s without media, and its tombstone covered the meeting's name for ever. A server that was cut off for 6 s
agreed while the others refused: the command failed, and the tombstone then erased the live meeting. After a deleted sound check, the real
meeting was not recorded.

## Options

| Option | Why not |
| --- | --- |
| Also refuse while the meeting is live | A cut-off server may not know that it is. |
| A command in the control log | Only the current meeting has a running log, and the command would need a place on each speaker's timeline. |
| A tombstone with a time, or with epochs | Clocks differ, and a speaker keeps its epoch from the sound check into the meeting. |
| Two phases with a lock | A coordinator that dies leaves the lock. |
| Two phases, and a tombstone of chunk ranges (chosen) | |

The first phase only reads. The second names the chunks that the first found, so it needs no lock and never refuses: if the meeting goes
live in between, its chunks are not in the tombstone. Tombstones merge by union.

## A name is used once

An ended meeting must stay deleted, also against late spools, and its report must go. At first its name could be used again. Every server then had to
decide whether unlisted chunks preceded the deletion or belonged to a later meeting, and both histories can leave the same files.

| Option | Result |
| --- | --- |
| A generation that is odd while the meeting is closed, and that a server increments when it runs the name again | Holders that were down during the later meeting deleted its report and stopped its replication (n-faults5). |
| Also a note each second while a sibling is absent, which reopens the tombstone | A left-out server's notes from before the deletion reopened it too (n-archive4), and speakers kept their spools (n-archive3). |
| A random ID for each use of a name | Not built. Tokens, spools and control logs are all keyed by the name, and two partitions would draw two IDs. |
| A final deletion, and a separate command for a sound check (chosen) | One scope byte that merges by maximum. It replaces the generation, the timing, the notes and their 110 lines. |

A final tombstone covers every chunk, listed or not. Three rules keep a later meeting from existing:

- Each server adds the meeting's end to the installation's log before it writes the tombstone, so a server that catches up finds the meeting ended.
- Without an end, at most one server of a region may be left out. One alone can neither commit `go_live` nor save a chunk.
- A server whose log has lost that end, and that has the tombstone, ends the meeting again.

A left-out server that is forced to start alone can still record under the name. None of that is ever reported as saved, and it is deleted when a sibling returns.

Tombstones of versions 1 and 2 cannot be final, since a later meeting can have had the name. They keep deleting the chunks that they list. The cost is that a late spool
or a restored report of such a meeting stays until the deletion is repeated.

The history notes of a sound check stay. They hold no media, and the export of the meeting needs their clock readings.
