# n-campaign8: the programme showed a picture that no attendee saw

**Found by** the campaign, in seed 6100102. Its cause differs from that of [the earlier seeds](n-campaign8-switch-to-a-congested-speaker.md).

**Symptom.** After all servers of the first region had restarted, the programme had one speaker for 4 s while that region's attendees saw another.

**Cause.** The attendees played from the fallback region. The programme took the picture of the region's own servers whenever they had one, although they had no attendee.

**Fix.** A server notes how many of its attendees are of each other region. Its picture counts for that region with that number. Preferring any region that has attendees was rejected: `--region` would then have no effect for one without.

A note counts a guest up to 2 s after the key frame at which their picture starts (seed 7004835), so the export applies the first count that much earlier.

**Cost.** A new type of history note, which a server writes only while it has such attendees. An earlier release cannot export that recording.

**Test.** `TestProgrammeFollowsARegionsAttendeesToItsFallbackRegion`, and the seed in `TestProgrammeHasTheKeyFrameOfTheOnlyPicture`.

**Open.** Seed 8100295 lacks one key frame 1 s after its start. All three servers of the region start the turn of a distant speaker with its key frame at 0.978 s, and the backbone is cut 50 ms later. Their own speaker's key frame
of 0.999 s had already gone out, and attendees see a frozen picture until that speaker's next one at 2.266 s. The programme has the distant speaker for that time, as the servers' notes say: it cuts where a turn starts.
The checker excuses such a cut only if the old picture stays away for 3 s. A fix needs notes of what attendees could decode, which servers do not have; the checker was not changed. `TestProgrammeHasTheFirstKeyFrameOfTheOnlyPicture` is marked.
