# n-weak1: small meetings on weak networks lack audio

**Open. Found by** `bench workloads`, such as seed 31039.

**Symptom.** In about a tenth of them, over a tenth of the audio is missing for 10 s or more.

**Cause.** A cell plans at most 71% of the floor, narrow downlinks relay nothing, and pages measure a third of their uplink.

**Attempts.** [The mesh beside a busy server](../decisions/busy-server.md) has them, and [U7](u7-floor-carries-less-audio.md) the arithmetic of the floor. The ration of
[M3](m3-pause-of-all-servers-with-many-seeds.md) does not start in a region without credit. Starting it there cost a meeting of 120 the audio of those on TCP. A run of seed 31039 with it was stopped without a result.

**Test.** `TestSmallMeetingOnWeakNetworksKeepsItsAudio` is marked.

## The 75 stalls of 326 later workloads

All 75 have at least one fault or burst of joins, and 33 have over 1,000 attendees. They were sorted by their files, and only three were traced.

- **The arithmetic forbids a fix** where more need a server's audio than the floor carries, and no video earns credit. The floor is 2,000 kB/s plus 0.25 for each attendee, of which 95% is minted. A server's audio
  costs at least 8.3 kB/s, and earns 1.4. So the floor alone gives 90% to at most 262 attendees without a second speaker, and credit from audio never passes it. 12 of the 75 have over 262 homes without UDP.
- **Seed 3100419**, with 245 behind symmetric NATs, leaves a quarter of the floor unused, and needs that for a second speaker: [U7](u7-floor-carries-less-audio.md#a-second-speaker).
- **Seeds 3100114 and 3100225** have 1,012 and 1,917 uplinks of at most 1 Mbit/s. Their floor is 2.2 and 1.3 kB/s for each, so servers can rescue a quarter or a sixth at once, and the limit of the whole meeting allows less.
  They send 60% to 90% of the floor while they stall, and exceed [that limit](n-weak1-egress-cap.md#the-whole-meeting) as it is.
