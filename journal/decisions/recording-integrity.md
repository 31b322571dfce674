# Checking stored data, and refilling a disk

## Problem

A server trusted its directory. With df5f54c:

- One flipped bit in a segment's header lost all 1,700 frames of the segment, since the header holds the salt of every checksum.
- Damage was noticed only when a sibling fetched the segment. The server then forgot the chunks, so the export of the remains was "complete".
- A server on another deployment's directory passed on its tombstone and its control log.
- An empty disk refilled at 7 MB/s, so the promised 60 s covered under 3 minutes of 12 speakers.

## A header that may be lost

| Option | Result |
| --- | --- |
| A salt or marker in each record | A new version, a migration, and 4 more bytes per chunk. Existing files stay fragile. |
| Checksums bound to the offset, without a salt | A payload can embed a record for a guessed offset. |
| Derive the salt from the records (chosen) | No change on disk, and existing files gain too. |

A CRC can be run backwards, so any bytes are a valid record under exactly one salt. Two adjacent records with the same salt confirm
it. Two traps: a repeated byte pattern confirms itself, so equal checksums do not count; and records embedded in a payload confirm each
other, so the salt that explains the most bytes wins. A file whose header is gone and that has only one record left loses that record.
Files that are replaced as a whole end with a copy of the header, which avoids that and also reveals truncation.

## Knowing what is missing

Indexes are not enough: the open segment has none, and an index is lost with its disk. Gaps in the counters are not enough either:
they miss a lost tail, and a killed speaker leaves gaps that were never saved. So each meeting has a ledger of held and missing ranges.
It is fed by the server's own losses, the siblings' lists and the speakers' saved ranges. The last source reveals even the loss of
all disks during a meeting.

The cost is caution. A chunk that one server held and listed, and that was then lost with both that disk and the speaker's, makes
the export incomplete although it never counted as saved.

One source's ledger can name a chunk that another source wrote after it was listed. The export therefore lists all sources twice,
and takes what it expects from the first round and the files from the second.

## The scrub

The disk's goroutine computes a CRC of the whole file, so the ingest thread scans only a suspect, and each recovered segment once. The
cached pages are dropped first; otherwise the check reads memory. A round reads 40 MB/s and rests four times as long, because a
cloud volume often has only 125 MB/s. A directory listing finds removed files much sooner than a round would.

Missed at first: the identity file. Random damage in the simulator hit it, and the export then dropped that whole directory. It now has a
checksum and a copy, since no other server could restore it.

## Refill

The target is 9.3 GB in 60 s, or 155 MB/s. In datagrams that is over 140,000 packets a second, each encrypted on the thread that forwards
live media, so a larger window was not tried. Segments go over HTTP instead, outside that thread. The store still decides what
is fetched and in which order, so the datagram path, which is all that the simulator has, follows the same rule: sole copies first.

`BenchmarkRefill` on a 32-core AMD EPYC virtual machine with a load average of 15 to 37 from other work. No run lost an audio frame.

| Variant | Size | MB/s |
| --- | --- | --- |
| Datagrams only | 0.2 GB | 13 |
| Segments over HTTP, source in the page cache | 9.3 GB | 169 (55 s) |
| Also drop the written pages after each fsync; source not in the cache (chosen) | 9.3 GB | 403, 300, 456 (23, 31, 20 s) |
| `dd bs=4M oflag=dsync` | 2.9 GB | 401 |
| `dd bs=4M oflag=dsync,nocache` | 2.9 GB | 960 |

Wrong guess: the four fsyncs per segment were the limit at 169 MB/s. Timing each disk request showed 20 ms for the append of 4 MiB and
7 ms for all fsyncs. Filling new cache pages is slow on this machine; with reused pages the append takes 4 ms. The disk's goroutine is
now busy for 87% of a refill, mostly in fsync. Parallel writers could gain up to a factor of two, but would compete with the live group commit.

## Whose directory it is

`init` makes new keys and no other identifier, and replacing the keys is documented as another `init`. So to one server, new keys
look exactly like another deployment on the same hosts.

| Option | Result |
| --- | --- |
| An ID in `deployment.yaml` | A second `init` changes it too, unless the procedure gains a step. |
| Refuse other keys, with a flag to accept them | Breaks the documented procedure, and the flag stays in the unit file. |
| Accept if the URL is the same | Accepts a test deployment's directory on the same hosts. |
| The same URL, and most of the region has had the same keys (chosen) | New keys need no new step. One misplaced directory is refused. |

A directory of df5f54c has no key. Its server names are compared, then whether the siblings ever had such a directory, then the speakers'
epochs of the current meeting. It never waits, so with no sibling running only the names are checked. Nothing else in such a directory
tells its origin.
