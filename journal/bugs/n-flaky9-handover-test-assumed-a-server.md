# n-flaky9: a test assumed which server has the attendee

**Found by** `TestStoppingServerLeavesItsLatestFiguresWithASibling`, which timed out in its setup on a loaded machine.

**Cause.** Only a server with an audience has figures. The test waited for those of lab-1, and the servers' logs show that its only attendee had joined lab-2. The relay was right.

**Fix.** The test stops whichever server has figures that its sibling lacks. Its assertion is the same.

**Cost.** None.
