# B7: viewers that never connect use the budget

**Found by** a tester (a model) of the previous round.

**How it showed.** Beside 20 such offers, a real viewer got 54 of 937 frames.

**Cause.** A viewer was fed and counted from its offer on.

**Fix.** The offer pays for the handshake. The viewer is fed and counted once it has connected.

**Test.** `TestSessionsThatNeverConnectLeaveTheViewerItsQuality`, `TestSessionsThatNeverConnectAreNotFedAndEvictNobody`.

**Cost.** A viewer can be refused after its 201, and then learns the reason from its next offer.
