# X1: a WebSocket that arrived during a reload made the server panic

**Found by** a tester (a model) of the core.

**Symptom.** With connections arriving, a server exited with a nil pointer dereference in `readAccepted` after SIGHUP, and during a drain with a stalled disk.

**Cause.** `Streams.addStream` returned early after `Close`, before it had stored the accepted connection. The reader then used that nil connection.
Every stop of a host has the same window: a reload, a meeting's start, a rehearsal and a drain.

**Fix.** A stream has its connection from its construction. After `Close` it is canceled, which closes the socket and ends the reader. It costs nothing.

**Test.** `TestConnectionThatArrivesAfterCloseIsClosed` panics without the fix.
