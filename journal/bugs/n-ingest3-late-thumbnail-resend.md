# n-ingest3: a resent thumbnail chunk was late

**Found by** seed 27 of `TestLayoutRecoversFromRandomFaults`.

**How it showed.** Across a backbone of 69 ms, one frame of the fallback picture was announced 314 ms after its capture. The test allows 280 ms.

**Cause.** A chunk was lost. Below 77 ms video had no parity, on the assumption that a resend is in time. That left out the detection of the gap:
most thumbnail frames are one chunk, whose loss only the next frame shows, 67 ms later.

**Fix.** A parity group with a thumbnail chunk is sent from a one-way delay of 54 ms.

**Test.** `TestLostThumbnailChunkIsResentWithinTheMaxDelay`, `TestThumbnailsAreOnTimeOnALossyLinkWithoutMainVideoParity`.

**Cost.** Links of 54 to 77 ms carry video parity, within the same budget. It leaves 144 KiB of that to audio and resends, as on longer links.

## The last chunk of a main frame

**How it showed.** Other packet sizes moved that seed's loss to the last chunk of a main frame. The next frame showed the gap 35 ms later, and the frame was announced after 287 ms.

**Fix.** All video has parity from a one-way delay of 67 ms, with the thumbnails' reserve. **Cost.** In one simulation of `all-hands` at scale 0.01, parity and resends from Europe to India rose from 5.7% to 7.5% of the first copies. The other links did not change, and the highest has 9.9%.
