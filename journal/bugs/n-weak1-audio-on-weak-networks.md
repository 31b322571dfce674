# n-weak1: small meetings on weak networks lack audio

**Open. Found by** `bench workloads`, such as seed 31039.

**Symptom.** In about a tenth of them, over a tenth of the audio is missing for 10 s or more.

**Cause.** A cell plans at most 71% of the floor, narrow downlinks relay nothing, and pages measure a third of their uplink.

**Attempts.** [The mesh beside a busy server](../decisions/busy-server.md) has them, and [U7](u7-floor-carries-less-audio.md) the arithmetic of the floor. The ration of
[M3](m3-pause-of-all-servers-with-many-seeds.md) does not start in a region without credit. Starting it there cost a meeting of 120 the audio of those on TCP. A run of seed 31039 with it was stopped without a result.

**Test.** `TestSmallMeetingOnWeakNetworksKeepsItsAudio` is marked.
