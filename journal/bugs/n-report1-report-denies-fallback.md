# n-report1: the report said that attendees received nothing while their fallback region served them

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** All servers of a region were killed for 40 s. Its three agents played 96% of the audio from the fallback region, and the report's only warning said that they "probably received nothing".

**Cause.** The warning looked only at the figures of the lost region's servers.

**Fix.** Each server's figures already say who was present when. The warning now says how many of those present at the start of the outage used another region's servers during it, for how long,
and that this region's figures include them. It says "received nothing" only of the others. No format changed, so stored reports get the new warning too.

**Test.** `TestOutageWarningNamesTheRegionThatTheAttendeesUsed`, with all, some and none of the attendees served. The first two fail without the fix. The tester's script passes, and so does its control.

**Cost.** None.

**Not fixed.** Those attendees still count under the region that served them, live and in the report, so both regions list them. The total counts each person once.
Moving them needs a server's figures to be kept for each region that it serves, which changes the stored format.

`TestAttendeeInAFallbackRegionCountsOnlyInTheirOwn` is marked. No test shows the second that the share of the picture can count too much.
