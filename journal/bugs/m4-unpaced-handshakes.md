# M4 (n-processor3): only a server with its own certificate paces handshakes

**Open. Found by** a tester (a model) of the live mesh.

**Symptom.** Behind a reverse proxy, and in `bench run`, a region that 300 pages a second join from its start has far less audio than the simulator predicted.

**Cause.** Handshakes wait for the budget in the TLS listener only. The simulator always paced them.

**Done.** `bench simulate --reverse-proxy` leaves them unpaced. It shows [M1](m1-failover-loses-its-credit.md)'s `audio_stall`, and in the first 6 s of such an opening 12% of the
audio against 25% with pacing. After a failover, pages now spread their handshakes themselves.

**Not done.** No attempt was made on the opening. A proxy has sent its handshake before the server sees the connection, so the server could only delay the WebSocket's upgrade and what follows it.

**Test.** `TestOpeningBehindAReverseProxyGivesAsMuchAudioAsWithPacedHandshakes`, marked as expected to fail.
