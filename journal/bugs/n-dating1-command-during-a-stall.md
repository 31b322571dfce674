# n-dating1: a command during a stall removed earlier on-air media from the export

**Found by** a tester (a model) of the timing fixes. The fix of n-older7 caused it.

**Symptom.** The speaker's program was stopped for 8 s, during which ffmpeg ended and the speaker was moved backstage. The export had 261 of 401 audio packets.
A stall of an encoder with bursts of 0.5 s lost 26 to 68 of about 755 on-air packets, without a warning.

**Cause.** A frame's latest capture time came from the time at which the process read it. Only a backlog that caught up at once tightened that bound.

**Fix.** A publisher's UDP socket has kernel receive timestamps, which now give the bound. The backlog of a bursty encoder waits for the next burst, which completes it.

**Test.** `TestSocketDelayBoundsABacklogThatDoesNotCatchUp`, `TestPublisherSocketRecordsTheKernelReceiveTime`, `TestNextBurstBoundsTheBacklogOfABurstyEncoder`.
The first case exports 401 packets. The second has all on-air audio and no off-air frame in 3 of 3 runs.

**Cost.** After a stall, a bursty encoder's backlog is spooled one burst later, and attendees miss up to one more burst.

**Limit.** Windows and TCP sessions have no receive timestamps, so there a backlog must catch up. An encoder that itself stalls across a command
and never catches up sends the same packets as one whose clock stopped. Its frames stay out of the export.
