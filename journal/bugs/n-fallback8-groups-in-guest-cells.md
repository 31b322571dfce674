# n-fallback8: a fallback region assigned its own attendees to its guests' cells

**Found by** campaign seed 6100002, once the delay to the fallback region was no longer limited to 70 ms.

**Symptom.** A page that had moved to its fallback region never returned, and changed its server there every 2 s. Seeds 7000692, 7001777 and 7002292 have the same settings.

**Cause.** A region that is another's fallback region gives half of its cells to the guests, but its planner counted all of them. With more groups than the rest could hold, it assigned cells that its attendees
do not know. They kept their previous assignment, and asked for the deployment without end. With default settings that starts above 2,500 attendees for each of a region's own cells.

**Fix.** The planner gets only the region's own cells. It costs nothing.

**Test.** `TestRegionWithGuestCellsAssignsOnlyItsOwnToItsAttendees`.
