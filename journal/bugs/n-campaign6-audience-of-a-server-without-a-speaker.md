# n-campaign6: the programme followed servers without attendees

**Found by** the campaign, on seed 2410005.

**Symptom.** `on_air_not_exported`: for 1.6 s after a speaker returned, the programme had the picture of two servers without attendees, while the third showed another to all of them.

**Cause.** A server notes no audience for 1.5 s after its layout restarts, because attendees can have left it during a pause or an isolation.
The layout also restarts whenever it has no active speaker, which here followed from a one-way link failure that moved nobody.

**Fix.** Only a pause, or a restart of the layout while the server is not available, hides the audience.

**Test.** That seed in `TestTrialsThatFoundBugs`. Its replay failed before the fix. It was not repeated on real processes.

**Cost.** None.
