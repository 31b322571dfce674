# n-timing2: the console's egress was too high with direct viewers

**Found by** a tester (a model) who checked the record of clients against the promises.

**How it showed.** In a small region with a direct viewer, the console's egress rate was 11% or more above the bytes on the wire.

**Cause.** The figure was what the budget had paid. For a direct viewer that includes a sixteenth for possible retransmissions, the largest headers,
and the frames for which the viewer has no track. Those frames also counted as delivered.

**Fix.** The gateway counts the packets that it sends. The statistics take their egress from that, and count no more as delivered than was sent.
The budget pays in advance as before.

**Test.** `TestStatisticsCountOnlyWhatAViewerWasSent`, `TestViewerCountsThePacketsThatItSends`.

**Cost.** A direct viewer's egress is counted once a second. Its page and handshake (40 kB) and its control traffic (1 kB/s) remain estimates.

**Refuted.** The same record showed gaps in the RTP sequence numbers of video. The tester's client discarded padding packets before it
compared the numbers. With them counted, 170 s with 36 faults had 58 padding packets and no gap.
