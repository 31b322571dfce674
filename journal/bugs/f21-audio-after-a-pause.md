# F21: a resumed process sends old audio

**Found by** a tester (a model) of storage.

**How it showed.** After 40 pauses of 1 s, 121 of 52,086 frames arrived over 1 s old.

**Cause.** After the viewer's queue had checked its age, a packet passed through pion and the socket's batch without a deadline.

**Fix.** The sockets find a packet's track by its SSRC, and check its deadline again when they send the batch.

**Test.** `TestAudioIsSkippedAfterAPauseThatFollowsItsQueue`, for a server and an agent. The case: 0 of 52,252, and the oldest was 506
ms.

**Cost.** A map lookup for each RTP packet and a clock reading for each audio packet. A pause between that reading and the system call
remains possible.
