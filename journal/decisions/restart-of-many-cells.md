# The floor starts only the first cells

`region-restart-browsers` had begun to miss its audio target. All figures are simulated, one run each, on seed 1 with a warmup of 36 s. The servers return at 10 s.

## Cause

The first window permits about 9.5 MB. With 7,000 pages, the seeds of the three cells cost 2.1 to 2.7 MB/s, and the floor is 1.9 MB/s. From the first key frame
until its credit counts takes about 2.4 s. The floor ended about 1 s earlier, every tree lost its video, and nothing was earned. Whether a run recovers thus depended on
the number of seeds and the time of the key frame. More cells would make it certain to fail.

## Choice

- Cells start their video in the order of their servers and shards, as far as their seeds cost half of the floor. The others send only audio, and lend their floor, until there is credit.
- A seed counts before its children have joined. The seeds' reserve had been too small without that.
- No cell of a server admits anybody while one awaits returns. The backup cells had admitted single feeds, which the primary then adopted.
- STUN keepalives get no answer meanwhile, and a returning page asks for nothing before its first `Status`.
- An attendee without neighbors is a witness of the downtime too. Such pages can fill the head of the queue of handshakes.
- A server whose cells wait answers no handshake after its first second. The starting cell's handshakes may take 30% of its spare budget in a slot, instead of 8%.
- If every server has shown its downtime, and all credit since is known, a window counts the credit of its own slots at once. That saves 0.8 s.

## Results

Each row includes those above it. Before them, another seed had 98.9% of the audio from 16 s on.

| Version | Audio at 15, 16 and 17 s | Main video at 99% from |
| --- | --- | --- |
| The first five points | 91.8%, 94.2%, 94.1% | 21 s |
| No handshakes at waiting servers, and the credit at once | 95.9%, 99.4%, 99.88% | 19 s |
| Waiting servers lend more, and the faster handshakes | 99.83%, 99.98%, 100% | 17 s |

All three were tuned on this one seed. With 3,500 pages the second row had 99.56% at 16 s, against 99.95% without any change. The third was not run there.

## What failed

| Attempt | Result with 7,000 pages |
| --- | --- |
| A shorter redial spread for pages without UDP. The guess was that their last dials caused the miss. | 81% to 95% of the audio from 16 s to 20 s. They crowded the seeds out of the queue, and one server had no three witnesses for seconds. Reverted. |
| The order of cells, from the tracker's count of seeds | No effect: that count was near 0 while the children were absent. |

## Other changes

- A page no longer requests a chunk that its server on TCP has granted and not passed. Its gain was not measured alone.
- Each TCP handshake cost an attendee 8 s of its dial limit, which is its part of the floor only in a large meeting. After four restarts in a meeting of 8, a page waited 10 s
  (campaign seed 5002389). The cost is now the redial spread that its cell has named.

## Costs

- `TestMeshOutlastsARestartOfAllServers` opened 107 links against its limit of 75 on one intermediate commit, and passed after unrelated changes. On four other seeds
  the last two rows raise that count from 23 to 49 links to 43 to 55. The cause was not traced.
- First audio in `cold-burst-browsers` (seed 7101, 13 s) rose from 6.8 s to 7.7 s with 3841077, while its egress fell from 10.3% to 8.7%. Which part causes that was not isolated.
