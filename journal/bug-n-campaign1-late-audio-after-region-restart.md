# n-campaign1: late audio after a region's restart and an attendee's pause (open)

**Found by** the campaign: seed 1401225, the only failure of seeds 1400000 to 1401999 on 013cedd.

**How it showed.** All four servers of a region, a server of the speakers' region and both speakers restart. An attendee on a mobile link is then paused
for 1.4 s. Six audio frames play late, the first 644 ms after capture, just after it resumes.
`bench campaign --replay 1401225 --faults=4,6,31,33,35,37,41,50,51` shows it.

**Cause.** Unknown.

**Fix.** None has been tried.

**Test.** `TestResumedAttendeePlaysNoLateAudioAfterARegionRestart` is marked as intermittent, because any change of packet timing can hide the bug on that seed.
