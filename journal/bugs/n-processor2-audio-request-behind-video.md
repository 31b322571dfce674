# n-processor2: a saturated cell answers a request for audio after requests for video

**Fixed. Found by** the simulator's model of a cell's processor: [cell-processor.md](../decisions/cell-processor.md), which has the limit on measurements that narrowed it.

**Cause.** A cell reads its packets in order, and learns what one asks for only by decrypting it. Any backlog of 100 ms therefore delayed a request for audio, while the cell served requests for video.

**Fix.** A cell that has not been idle for 50 ms refuses rescues of video (`inputBacklog`). The request for audio still waits for the input before it, but no video is sent meanwhile.

| Simulated, seeds 100 to 105 | Before | After |
| --- | --- | --- |
| `rescue_priority` | 0, 109, 10, 43, 94, 46 | 0 in all |
| Audio on time, % | 62, 50, 64, 64, 69, 47 | 72, 52, 71, 61, 63, 64 |

Main video is near 0% in both. Not measured on sockets.

**Test.** `TestSaturatedCellAnswersRequestsForAudioBeforeVideo`.
