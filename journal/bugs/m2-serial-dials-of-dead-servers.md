# M2: attendees waited out one dead server after another

**Found by** a tester (a model) of the live mesh.

**Symptom.** After the loss of servers 0 to 3 of 8, nobody had audio for 9 s, and pages without UDP for 21 s.

**Cause.** A dial cannot tell a dead server from a queue of handshakes, so it waited 4 s, and only one ran beside the primary's. After 5 s everything started again at the primary.

**Fix.** While neither server answers, the dials go on, and further servers are probed beside them: one, and twice as many after each handshake time. The first that is ready
becomes the backup, on the probe's connection, and the other connections are closed. As before, those whom neighbors supply leave the search to the seeds. They start with the server
that signs their media. After a round without an answer all servers are down, and the next follows only after 15 s, so that a restarted region does not meet several handshakes of each seed.

Longest gap, simulated:

| Run | Before | After |
| --- | --- | --- |
| 150 pages, 4 of 8 servers, seeds 1 to 3 | 21.5 to 21.8 s | 1.9 to 2.7 s |
| 40 agents or pages, 2 of 3, seeds 1 and 2 | 2.3 s | 1.0 to 1.1 s |
| The same, 3 of 6 and 4 of 8 | 9.1 s | 1.4 to 1.6 s |
| The same, 8 of 16 | 9.1 s, the end of the run | 1.8 to 2.1 s |

On real sockets the longest gap of the 150 pages was 0.2 s, in one run.

**Not chosen.** Shorter dial timeouts lose the position in a live server's queue. Probing all servers at once costs a handshake on each.

**Test.** `TestLossOfSeveralServersCostsUnderThreeSecondsOfAudio`.

**Cost.** A searching attendee can cause TLS handshakes that it does not use, on as many servers as its last step has probed.
