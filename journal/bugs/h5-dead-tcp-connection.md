# H5: a speaker on TCP stayed off air for 30 s

**Found by** two testers (models), of the clients and of the live path.

**How it showed.** A speaker without UDP changed its address, or a firewall forgot its connections. Attendees heard nothing for 30.5 s, although new
connections worked.

**Cause.** The speaker dialed again after 600 ms, but each handshake went into the dead connection, which only the driver's timeout closed.

**Fix.** A dial first closes a connection that has been silent for 1.5 s. Its replacement gets 2 s to answer, and each further one a second more, up
to 10 s, so that a slow path still connects.

**Test.** `TestSpeakerReplacesTCPConnectionsThatFailSilently`. On real processes the gap after a change of address is now 1.6 s.

**Cost.** A stall of over 1.5 s costs a new TCP and TLS handshake.
