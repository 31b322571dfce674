# n-relay3: the picture returns about 4 s after a pause

**Found by** a model, as a lead. It is not a defect.

**Cause.** A resumed attendee joins again and waits for a key frame. Attendees never request one, so that takes up to 2.1 s, and the playout delay follows.
The manual stated these parts but not their sum, which `docs/design/protocol.md` now gives.

**Measured.** After pauses of 5 s, two real agents had main video within 0.8 to 3.2 s of their own resumption, and within 2.9 s of that of all three servers.
After a pause of all servers of 1,200 simulated attendees it took about 7 s, as after any outage of a region, because the budget has to grow again.

**Test.** `TestPictureReturnsWithinFourSecondsAfterAPause`, which passes without a change.
