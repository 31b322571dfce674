# n-gateway-heap: the test of a blocked viewer exceeds its memory limit

**Found by** `TestBlockedViewerDelaysNobodyAndHoldsBoundedMemory`, in CI.

**How it showed.** The heap grew by 24 MiB, of 16 allowed. Repeats with 32 processors and the race detector gave 11 to 18 MiB.

**Cause.** Pacing restarted with each frame, so a backlog of frames under 10 packets left at unlimited speed. Besides the bounded frame
queues, the profile had the grown buffers of `PacketWriter` and pion, and packets in transit.

**Fix.** The pacer of F18 spans frames, and F7 removed pion's write buffer for TCP.

**Test.** The same test, unchanged: 9 to 10 MiB in 30 runs, half of it the frame queues.

**Cost.** None.
