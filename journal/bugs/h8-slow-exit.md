# H8: a stopping server waited for a client or its disk

**Found by** a tester (a model) of access control and one of the operator's tools.

**Symptom.** An idle connection to the WebRTC port delayed the exit by 15 s, and a stalled disk prevented it.

**Cause.** pion's TCP multiplexer waits for each connection's first packet when it closes. Closing the disk had no timeout.

**Fix.** A listener closes its unprotected connections. The process exits 2.8 s after the request, or 1 s after a longer drain,
without waiting for the disk. The kernel can still hold a thread that is inside a write.

**Test.** `TestClosingAListenerClosesItsUnprotectedConnections` and `TestServerExitsWhileItsDiskIsStalled`.

**Cost.** On such a disk the exit equals a crash, and lost up to 5 s of the server's figures (J-6). A stopping server now has its siblings copy them from its memory,
so at most its last second is lost. `TestStoppingServerLeavesItsLatestFiguresWithASibling` shows that. It costs one request to each sibling.
