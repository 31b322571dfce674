# n-backbone1: a speaker stayed on TCP to one server

**Found by** a tester (a model), as a lead: a speaker was on TCP 45 s after UDP had returned. It was then reproduced on the link model.

**How it showed.** UDP to one of three servers was blocked for 15 s. The speaker still used TCP to it 12 s later. With all three blocked, it returned.

**Cause.** UDP was tested only while every server was on TCP, and a session that answered was never dialed again.

**Fix.** While other servers are on UDP, one on TCP is dialed over UDP every 10 s.

**Test.** `TestSpeakerReturnsFromTCPWhenUDPWorks`.

**Cost.** One failed handshake every 10 s while the block lasts. As before, a return to all servers at once can lose an audio frame live.
