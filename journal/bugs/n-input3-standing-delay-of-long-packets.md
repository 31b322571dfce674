# n-input3: a standing delay of at most two audio packets was not skipped

**Found by** a tester (a model) of encoder input. It predates the fix of n-delivery1. An audit (by a model) found that its test had been inverted to expect the delay.

**Symptom.** With Opus packets of 120 ms, a queue of 230 ms for 4 s left audio at a latency of 790 ms, and 240 ms late in the export.

**Cause.** `skipDelay` required over two packet durations, because the export recognizes a skip by the distance of two packets within it.

**Fix.** A shorter skip starts at a packet, so it holds two as soon as it exceeds one packet's duration.

**Second fix.** A delay of at most one packet stayed until a pause in the speech: 108 ms after a queue of 110 ms for 10 s. A skip of that size holds one packet, whose overlap the export would drop.
The pacer now extends such a delay to a packet and 40 ms, and skips all of it 2 s later. The export closes that gap again, and its last packet went from 107 ms late to 0 ms.

**Cost.** Attendees get one gap of under a packet, and miss a packet.

**Test.** `TestQueueOfUnderTwoPacketsLeavesNoStandingDelay`, `TestQueueOfUnderOnePacketLeavesNoStandingDelay`, `TestSkipOfUnderTwoPacketsIsExportedAtTheTrueTimes` and `TestStandingDelayOfUnderOnePacketIsNotInTheExport`.
