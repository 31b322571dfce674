# A publisher is live unless it declares a file

**Problem.** A live encoder's backlog and a file's lead arrive alike. The pacer took every publisher that started 80 ms ahead, or gained 40 ms in its
first seconds, for a file. So live encoders stayed late (n-audit1), and a file's successor inherited its lead (n-inherited1).

**Choice.** `source=file` in the WHIP URL, which every encoder can set. Without it the pacer skips a delay that no burst has needed for 2 s.
The inference and its two thresholds are deleted.

The export expands a skip into the gaps before it. So the pacer measures those gaps, from the end of the previous publisher's media on, and skips no more.
That keeps an undeclared file whole, and earlier media where it was (n-input1).

ffmpeg 9 published 10 s files of noise without pauses to real processes. The figure is how long the program went on publishing after ffmpeg's exit, at a resolution of about 25 ms.

| Publisher | Before | After |
| --- | --- | --- |
| `-re` | 285 to 302 ms | 20 to 25 ms |
| First burst of 1.5 s | 1,281 to 1,302 ms | 17 to 30 ms |
| The same with `source=file` | 1,268 to 1,317 ms | 1,285 to 1,321 ms |

In three runs of each build, all exports had every audio packet and video frame.

| Rejected, not built | Why |
| --- | --- |
| Discard a replaced publisher's held frames | They can be speech, and the recording would lack them. |
| Skip without a gap | The export shifts all earlier media. |
| Backdate the first burst | It covers neither a later catch-up nor a queue that drains slowly, so the skip would stay beside it. |

**Cost.** Attendees miss an undeclared file's lead once, and about 100 ms every 2 s while its ffmpeg makes up for a stall. A declared file keeps the delay of a drained queue until its pauses.

**Limit, until [publisher-epochs.md](publisher-epochs.md).** A lead directly after another publisher has no gap, and shrinks only in pauses. An epoch for each publisher would end that, since the export writes overlapping epochs to separate files.
The declaration does not align the tracks of a first burst (n-dating9), and does not let the export recognize a shorter skip (n-input3).
