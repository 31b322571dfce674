# n-weak1: a small meeting on weak networks loses its audio for over 10 s

**Found by** random workloads, such as that of seed 31039.

**Symptom.** A region of 285 pages, a third of them without UDP, loses a server while half of its audience is replaced. It has under 90% of its audio for over 10 s. With 60, 100 or 150 pages it has no stall.

**Open.** [The mesh beside a busy server](../decisions/busy-server.md) has the known causes and the attempts.

**Test.** `TestSmallMeetingOnWeakNetworksKeepsItsAudio` is marked.
