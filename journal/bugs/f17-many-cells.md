# F17: Regions of many cells failed their first attendees

**Found by:** A tester (a model) of live media, on real processes.

**Symptom.** No video in the cells from 64 on, and 503 for a lone direct viewer.

**Cause.** Each cell had its own small part of the floor, and lending did not reach all cells.

**Fix.** Since 3e9d211 a server has one pool ([egress-conservation.md](../decisions/egress-conservation.md)). Both cases now have all audio and video on
real processes.

**Test.** `TestCellOfOneAgentCanPlanOneCopy`, with 72 cells, and `TestFewAttendeesOnServersForManyHaveFullQuality`.

**Cost.** A lock for each grant of the pool.
