# n-outage8: a speaker between two cut-off regions was told that it was off air

**Found by** the campaign, in seed 9000451, one of 2,000.

**Symptom.** `on_air_not_exported` for under 1 s of video that the speaker had marked, and that its own region had acknowledged.

**Cause (read, not traced).** Its own region had gone live, and its cut-off fallback region had a mute instead. The speaker stays connected to the fallback region for that mute, and among logs of equal length the highest mark wins.

**Open.** The speaker's page said that it was off air, so the promise excludes those frames, and the checker does not know of that connection. No fix was tried: preferring the own region's log must not let it override a restriction.
`TestSpeakerStaysOnAirWhileItsFallbackRegionLacksTheStart` is marked.
