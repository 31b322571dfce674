# n-pages4: a WHEP page stayed on a server that was cut off

**Found by** a tester (a model) of the clients and pages.

**Symptom.** The page lost its media, or missed the start, while other servers played. It also stayed on a server whose media port was
blocked.

**Cause.** It changed its server only when the event stream or a ping failed.

**Fix.** The event stream says when the server is isolated, and the page then moves to one that `/api/availability` confirms. It also moves
when a session does not connect. In the original case all pages played again within 2 s of the cut.

**Test.** `TestWaitingDirectViewerLeavesAnIsolatedServer`, `TestDirectViewerLeavesAServerWhoseMediaPortIsBlocked`.

**Cost.** Each WHEP page of an isolated server sends one request a second to each other server of its region.
