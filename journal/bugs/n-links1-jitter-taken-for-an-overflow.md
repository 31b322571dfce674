# n-links1: a backbone link with loss and jitter lost all main video

**Found by** a tester (a model) of the link fixes, on real processes.

**Cause.** The attempt at [n-delivery6](n-delivery6-backbone-with-a-short-queue.md) took jitter for a full queue.

**Fix.** 3af1362 is undone.

**Test.** `TestWideLinkWithLossAndALongerRouteShedsNothingThatIsShown` shows the false overflow.

**Cost.** n-delivery6 is open.
