# F5: after a region's drain, everybody was on one server

**Found by** a tester (a model).

**How it showed.** `drain REGION` during a meeting left all attendees on one server for the rest of it.

**Cause.** Failover only moved attendees forward, and nothing moved them back.

**Fix** (3e9d211). The servers assign cells, and spread them again after a server returns. A region that is too small to split
keeps one cell on purpose, since each cell seeds its own copy. See `cell-assignment.md`.

**Tests.** `TestRegionSpreadsAgainAfterAServerReturns` and `TestServersAgreeOnAnEvenSpreadAfterRandomFaults`, both simulated.
The original steps have not been repeated on real processes.

**Cost.** Not measured.
