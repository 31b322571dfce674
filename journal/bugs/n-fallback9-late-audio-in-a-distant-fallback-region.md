# n-fallback9: attendees stayed 15 s in a fallback region whose audio was late

**Found by** campaign seeds 6000022 and 6100027, with the delays of 169 and 120 ms that they draw. A limit of 70 ms in the generator had hidden it.

**Cause.** The audio of a speaker in the attendees' own region crosses that link twice. They still waited 10 s for their region to be stable, so a short outage was worse than without a fallback region.

**Fix.** If a round trip between the regions exceeds a third of the playout delay, the return starts 1 s after the region is heard again.

**Test.** `TestAttendeesLeaveADistantFallbackRegionSoonAfterTheReturn` and `TestTrialsPassWithADistantFallbackRegion`. Campaign seeds from 8000000 and workloads from 3000000 draw any delay. Lower seeds keep the limit, since tests replay them.

**Cost.** If such a region fails again soon after its return, its attendees move twice more.
