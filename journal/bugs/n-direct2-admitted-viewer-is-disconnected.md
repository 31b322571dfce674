# n-direct2: a WHEP viewer is admitted and disconnected at once

**Found by** the case of X5, which failed 2 of 4 runs, and 1 of 1 on 2b49a263. Its egress stayed under the limit.

**How it showed.** 150 viewers join a region that has only its floor, and repeat a refused offer every 0.5 s. In the run that was read, 26 sessions were disconnected, 19 of them in the first second.
The others came with the waves of admissions, 5 s apart.

**Cause.** Since [B7](b7-unconnected-viewers.md), the cell checked the budget at the offer, kept no state, and checked again at the connection. All offers in between saw the same room, and the
allowance can also fall in between. WHEP's limit of sessions for each person plays no part.

**Fix.** An admitted offer reserves its audio for 4 s. Later offers count those reservations, and a viewer that has one is fed whatever the budget is by then. It still gets no media and no share
of the plan before it connects. One person holds at most four.

**Test.** `TestAdmittedViewersAreFedWhenMoreOfferThanTheBudgetCarries`: 22 to 59 of the admitted were refused before, and none now. `TestReservationsOfViewersThatNeverConnectExpire` has the other direction.

**Cost.** An offer that never connects keeps one other viewer out of a full budget for 4 s. A viewer that needs longer to connect is checked again, and can still be disconnected.
