# J-12: a producer can block an operator's subject

**Found by** a review (by a model) of the journal.

**Run.** On real servers a producer removed the operator's subject. That operator's link then got 403 for reports and for a drain. A link with another subject got 200.

**Verdict.** Real, and the intended fix of A6: a removal applies to the person, and `TestRevokedOperatorIsRefusedByEveryAPI` requires it. It ends with the meeting, and the holder of
`authority.key` issues another link. The threat model now lists it; no test is marked.

**No longer true.** A WHIP offer that never connects leaves the publisher on air. The case for it passes on real processes.
