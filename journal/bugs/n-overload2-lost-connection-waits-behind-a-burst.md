# n-overload2: a lost connection waited behind the handshakes of a burst

**Found by** a developer (a model), in the simulator: [Those who play keep their audio](../decisions/audio-before-newcomers.md).

**Symptom.** If the server pauses for 6 s while 3,000 pages join, those in the mesh lose 9.7 s of audio.

**Cause.** The queue of TLS handshakes was anonymous, so the seeds dialed again behind the newcomers.

**Fix.** Each cell reports the addresses of the attendees that have joined and have been silent for 1.5 s. A connection from one of them passes the queue, within the floor's share for failovers.

| Pages that played, seed of `all-hands` | Lost before | After |
| --- | --- | --- |
| In the mesh | 9.7 s | 7.2 s |
| Without UDP, mean | 7.8 s | 7.8 s |
| Without UDP, the worst of 60 | 8.1 s | **10.6 s** |

The worse figure was not traced.

**Test.** `TestPagesThatLoseTheirConnectionInABurstPassTheQueueOfHandshakes`.

**Cost.** Newcomers behind the same address pass the queue too, and share that part of the floor.

**What remains.** An attendee waits 1.5 s before it counts as silent. One with a new address, or one that dials a server without its session, waits like a newcomer.
Nothing before the handshake identifies it. `TestPagesWhoseAddressChangesInABurstPassTheQueueOfHandshakes` is marked: those without UDP lose 5 s of audio.
