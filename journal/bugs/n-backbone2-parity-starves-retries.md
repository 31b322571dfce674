# n-backbone2: parity made frames unplayable

**Found by** the measurements of `backbone-parity.md`, on the link model.

**How it showed.** With 2% loss in bursts of 5 on the 169 ms link, six seeds left 120 of 16,560 frames unplayable with parity, and 10 without.

**Cause.** A repeated request for over three chunks had to leave the same reserve as video parity. Parity holds the budget at that reserve, so such a
request was seldom answered.

**Fix.** That request needs half the reserve. The same seeds then leave 17 frames unplayable.

**Test.** `TestParityLeavesBudgetForRepeatedRequests`.

**Cost.** Repeated requests can take up to 64 KiB that first requests had, and parity pauses until that is earned again.
