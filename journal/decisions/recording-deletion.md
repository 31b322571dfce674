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

## A name that is used again

An ended meeting must stay deleted, also against late spools, and its report must go. So the tombstone has a generation that is odd while the
meeting is closed. A server that finds the meeting waiting or live increments it. Closing removes no chunks by itself, so an old tombstone that
returns from a stopped server erases none of the new meeting. For the same reason a speaker discards its spool only on the word of two servers.

Considered and dropped: extending a closed meeting's ranges to the end of each stream, to catch chunks that only an absent server has. A speaker
that kept its epoch into a new use of the name would have had its chunks acknowledged and discarded. Such chunks instead need a second deletion.

The history notes of a sound check stay. They hold no media, and the export of the meeting needs their clock readings.
