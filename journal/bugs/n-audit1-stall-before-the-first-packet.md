# n-audit1: a stall before a session's first packet made all later audio late

**Found by** a tester (a model) of the record under random faults.

**Symptom.** The speaker's program was stopped for 1.2 s after the DTLS handshake. Audio then played at 1,565 ms, and was 1.1 s late in the export.
After 6 s the publisher reconnected, and its new session was 0.9 s late.

**Cause.** The first packet of the backlog was dated at the end of the stall, so the rest became the pacer's delay. A new session discarded
all but 1 s of those frames, and inherited that second.

**Fix.** The skip of n-delivery1 also covers the first packet's wait in the socket or in a stall of the process. A publisher that starts without a lead of its own
is no file, so up to 2 s more are covered, for a queue that stood at the start. The skip of an inherited delay was reverted (n-input1, n-inherited1). Before a new session discards frames, the same skip publishes them.

**Test.** `TestProcessStallBeforeTheFirstPacketLeavesNoStandingDelay`, `TestSocketDelayOfTheFirstPacketLeavesNoStandingDelay`,
`TestReconnectionKeepsTheBacklogOfAStallBeforeTheFirstPacket` and `TestLeadOfAReplacedFileLeavesNoStandingDelay`. In both of the tester's cases audio plays at 462 ms,
no frame is late, and the export is within 12 ms.

**Cost.** That of n-delivery1.

**Second fix.** A backlog that the encoder itself delivers as a session's first packets has the same arrivals as a file's lead. A file now [declares itself](../decisions/live-or-file.md).
The test is `TestInitialBacklogOfALiveEncoderLeavesNoStandingDelay`.
