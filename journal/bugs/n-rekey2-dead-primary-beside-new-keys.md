# n-rekey2: an attendee kept a dead session after several servers got new keys

**Found by** a tester (a model) of the operator's tools. It was a regression of the search for a running server.

**Symptom.** After `replace-key` of two servers and a reload, a waiting agent or office relay stayed "joined", never fetched the deployment, and played nothing.

**Cause.** A server with a new key answers probes, and no handshake. Each answer counted as contact, so the attendee never gave up its dead primary. An earlier guard covered only servers that refuse the token.

**Fix.** Only a server's first answer since the last new session counts. It costs nothing.

**Test.** `TestAttendeeGivesUpADeadPrimaryBesideServersWithNewKeys`: no audio before. The tester's script passes on real processes.
