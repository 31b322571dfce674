# n-links3: with backbone jitter, a speaker stayed on a lossy forwarder

**Found by** a tester (a model) of the link fixes, on real processes.

**Cause.** The false overflow of n-links1 limited a class, and servers do not compare their loss while one is limited.

**Fix.** 3af1362 is undone.

**Test.** `TestWideLinkWithLossAndALongerRouteShedsNothingThatIsShown` shows the false overflow.

**Cost.** n-delivery6 is open.
