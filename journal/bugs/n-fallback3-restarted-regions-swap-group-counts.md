# n-fallback3: two restarted regions swapped their numbers of groups five times a second

**Found by** campaign seed 6000022, in the servers' logs.

**Symptom.** After a restart of a region and of its fallback region, the guests' table alternated between one group and two for several seconds.

**Cause.** Until a server is stable, the planner lays the groups out anew in each tick. It forgot their number too, and took the partner's last one. Two planners that did so exchanged theirs for ever.

**Fix.** The number falls only by a merge, as at other times.

**Test.** `TestRestartedRegionKeepsItsGroupsWhenItsPartnerAnnouncesFewer`.

**Not the cause of that trial's failure.** Its fallback region was 169 ms away, so the audio of a speaker in the attendee's own region crossed that link twice and was late.
The manual asks for a nearby region, and the campaign and the workloads now draw at most 70 ms.
