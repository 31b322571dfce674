# W8: page without nat is udp blocked

**Found by** a tester (a model) of the clients.

**Symptom.** A page without a NAT that has the camera permission says "A firewall blocks UDP", and does not share.

**Cause.** Discovery takes the absence of a server-reflexive candidate for blocked UDP (`link/datachannel/discovery.go`). `TestPageWithoutANATIsNotBlocked` is marked.

**Open.** No fix was tried.
