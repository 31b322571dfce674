# F14: a forwarder without siblings kept its speaker

**Found by** a tester (a model) of the live path.

**How it showed.** The healthy servers had no video of a speaker whose uplink fitted one copy. With backbone loss, parity and resends passed their
limit.

**Cause.** The speaker ranked servers only by the other regions that they reached. Each side of the cut also spent a whole budget, since neither heard
the other's totals.

**Fix.** The rank counts the server's own region. That settles a region of three, but in one of two both sides rank alike, and still spent 1.6 times
the limit. A server now multiplies the cost of repair by the number of servers that spend apart.

**Test.** `TestSpeakerLeavesAForwarderWithoutSiblings` and `TestBudgetHoldsWhileSiblingsAreCutOff`; each fails without its part of the fix. Both
scripts pass on real processes with three servers.

**Cost.** Each side of a divided region repairs less.
