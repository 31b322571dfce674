# n-processor2: a saturated cell answers a request for audio after requests for video

**Open. Found by** the simulator's model of a cell's processor: [cell-processor.md](../decisions/cell-processor.md), which has the limit on measurements that narrowed it.

**Cause.** A cell reads its packets in order, and learns what one asks for only by decrypting it. Any backlog of 100 ms therefore delays a request for audio. No further fix was tried.

**Test.** `TestSaturatedCellAnswersRequestsForAudioBeforeVideo`, marked as expected to fail.
