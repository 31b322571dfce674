# An encoder that directly follows another gets its own epoch

**Problem.** Capture times increase within an epoch. A successor therefore followed the replaced publisher's held frames, and had no gap into which the export could expand
a skip of its own lead (n-inherited1). Beyond 1 s, held frames were discarded.

**Choice.** The held frames go to the recording at once, with their times ahead of the clock. The successor's first frame starts an epoch, and the export writes
the overlap to a file of its own. A page after a page keeps the epoch. A declared file still plays after a publisher that has ended, up to a lead of 2 s, so a playlist stays whole.

Three ffmpeg 9 processes replaced each other every 2 s on real servers, each about 0.5 s ahead, with a tone without pauses.

| | Before (2 runs) | After (20 runs) |
| --- | --- | --- |
| Delay of the third | About 1.06 s, and never under 200 ms | 0.5 s until its own skip, then under 200 ms |

**What the first version missed.**

- The programme had 235 to 281 of 315 pictures. The skip's expansion moves the successor's first key frame before the servers' shot, so the cut waited for the next one.
  The export now cuts at that first frame.
- Two replacements during an outage left an epoch whose clock no server had read, and the export withheld its 5 s. The epoch log now links an unannounced epoch too.
- A wrong guess: the time from ffmpeg's exit to the last frame seemed to show a delay of 463 ms. The pacer's delay was 0 until the file's end.

**Cost.** Attendees miss the replaced publisher's lead. Epochs that overlap by less than one audio packet can lose that packet in the playable files, as a correction of drift does.
