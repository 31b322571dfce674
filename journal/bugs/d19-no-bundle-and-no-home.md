# D19: an offer without BUNDLE gets no media, and a speaker without a home gets 503

**Found by** a tester (a model) of the previous round.

**How it showed.** 201 with port 0. The managed agent refused a speaker if the home directory was read-only or not set.

**Cause.** pion rejects a section outside the BUNDLE group. The spool had only one location.

**Fix.** A single section is bundled for pion, and several without a group get 422. The spool falls back to a temporary directory that
only its user can access, with the same name after a restart.

**Test.** `TestOfferThatCanWorkIsAnsweredAndAnotherIsRefusedWithTheReason`,
`TestSpoolWithoutAWritableHomeIsInAPrivateTemporaryDirectory`. Both cases pass.

**Cost.** The system may clean that directory, and a spool there is not resent once the home is writable again.
