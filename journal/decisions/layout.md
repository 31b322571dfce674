# Agreeing on the layout

## Problem

Attendees accept any server's manifests, so a region's servers must agree within milliseconds, with no consensus.
After a turn starts, the new layout must be complete within the overlap plus 1 s, although an encoder gives one
key frame in 500 ms.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| The whole layout as one global last-writer-wins register | A partitioned region has to rewrite it. On rejoining, its version can win and switch every region's picture twice. |
| A pure function of the claims | Thumbnail positions depend on history, so a switch would move several thumbnails, each needing a key frame. |
| A leader per region that decides | Every switch waits for it, and its failure stops switching. |
| A global claim, the same rules on every server, and copying the most senior sibling where histories differ | Chosen. No message is on the path of a switch except the claim, which takes the media's route. |

The leader is the most senior server and not the lowest index: a server that restarts or leaves an isolation has
chosen arbitrary thumbnails, which the others must not copy.

## Result

Simulated, two regions 169 ms apart, 24 turns. The time is from the start of a turn to the capture of the key frame.

| Overlap | Main, median and worst | Last channel, median and worst | Limit |
| --- | --- | --- | --- |
| 0 | 456, 479 ms | 621, 837 ms | 1,000 ms |
| 1 s | 634, 661 ms | 794, 855 ms | 2,000 ms |

## What went wrong

- A distant speaker's key frame arrives after a near speaker's later frames have been published. A player that
  orders by capture time would alternate between them. The first new frames are therefore dated after the last
  old one.
- That fix broke thumbnails. A stream that enters the fallback channel is postponed, and overtook the key frame on
  the thumbnail channel that it was leaving, which then stayed undecodable until the next key frame. A chunk's time
  is now settled over all channels before its channels are.
- Servers that started together copied each other's channels without a key frame, which left one without a picture
  for about 1 s in 3 of 20 seeds. Only a server that joins clearly older siblings does that now.
- With random faults, 1 of 300 seeds left a speaker unplayed in the other region for good: its new epoch was below an
  ended one that only that region still knew. The region now reports the ended epoch, and the speaker starts a
  higher one.
