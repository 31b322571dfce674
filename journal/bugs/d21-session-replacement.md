# D21: an unconnected publisher ends the live one, and a restart on one port fails

**Found by** a tester (a model) of the clients.

**How it showed.** A second WHIP offer ended the first publisher at once. A player that restarted on its UDP port did not connect in 20
s.

**Cause.** Sessions were replaced at the offer. And pion's shared socket gives all packets from an address to the session that used it
first.

**Fix.** A connected publisher is replaced when the new one has connected. That does not wait for media, so a muted page takes over
too. A check for a new session from an old session's address is answered with a check, and a valid response ends the old session. A
forged source cannot respond.

**Test.** `TestOfferThatNeverConnectsLeavesTheLivePublisher`, `TestClientThatRestartsOnTheSameUDPPortConnects`. Both cases pass, the
second in 223 ms.

**Cost.** The shared socket decodes each STUN message once more.
