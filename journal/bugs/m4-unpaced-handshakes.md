# M4 (n-processor3): only a server with its own certificate paces handshakes

**Open. Found by** a tester (a model) of the live mesh.

**Symptom.** Behind a reverse proxy, and in `bench run`, a region that 300 pages a second join from its start has far less audio than the simulator predicted.

**Cause.** Handshakes wait for the budget in the TLS listener only. The simulator always paced them.

**Done.** `bench simulate --reverse-proxy` leaves them unpaced. It shows [M1](m1-failover-loses-its-credit.md)'s `audio_stall`, and in the first 6 s of such an opening 12% of the
audio against 25% with pacing. After a failover, pages now spread their handshakes themselves.

**Why no server can fix it.** A proxy has sent its handshake before the server sees the connection. In a trace of 300 joins a second, control took 0.72 to 0.91 MB/s, or 2.5 kB for each join, of
which the handshake is at least 1.7 kB. Three new servers have 40% of their floor for 4 s, which is 0.76 MB/s. With pacing, they spend that on 80 joins a second and their links. Without it, the
handshakes alone take two thirds, and the first credit comes 4 s later. Delaying the upgrade would save the other third at most, and would leave the handshake's bytes unpaid until then, against the cap.
No such attempt was made.

| Second of the opening, seed 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Audio with paced handshakes, in percent | 30 | 17 | 22 | 29 | 36 | 63 | 98 | 99 |
| Behind a reverse proxy | 12 | 10 | 15 | 17 | 26 | 44 | 63 | 95 |

**An attempt that was not kept: pacing the WebSocket upgrade.** A connection whose TLS handshake was not paced waited in the same queue at its upgrade. Simulated behind a reverse proxy, on seed 1:

| Scenario | Seconds of audio under 90% before | With the paced upgrade |
| --- | --- | --- |
| 300 joins a second | 9 | 6 |
| `cold-burst-browsers` at half size | 10, to the end | 6 |

But a page cannot tell that queue from a dead server, and dials a second and a third. The proxy answers each at once, and no server is charged. Egress on the floor more than doubled in the second scenario,
and stayed under the cap only because credit came within 2 s of each window. Charging each at its arrival costs more than a session does. What is missing is a way to tell a page that it is queued.
STUN answers could, except for pages without UDP. `bench run` would also have to hold its emulated handshake until the real upgrade.

**Narrowed by the fix of [the cold burst](m5-audio-stall-in-bursts.md#the-cold-burst).** A cell now treats many waiting pages like a queue of handshakes, and their reports no longer cut the credit of those who play.
`cold-burst-browsers` at full size still has audio under 90% for 19 s behind a proxy, and the handshakes alone exceed 14 windows by up to a few percent.

Only pages could spread their first dials, and they know nothing of the budget before one. Not tried: a hint in the page's configuration.

**Test.** `TestOpeningBehindAReverseProxyGivesAsMuchAudioAsWithPacedHandshakes` and `TestHandshakesOfABurstOfPagesBehindAReverseProxyKeepTheCap`, both marked as expected to fail.
