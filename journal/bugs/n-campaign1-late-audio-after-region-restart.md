# n-campaign1: late audio after a region's restart and an attendee's pause

**Found by** the campaign: seed 1401225, the only failure of seeds 1400000 to 1401999 on 013cedd.

**How it showed.** All four servers of a region restart, and three of its attendees are then paused for 1.4 s. On resuming, one of them
played seven audio frames late, the first 674 ms after capture.

**Cause.** The pause began between a ping and its answer, which was the attendee's first sample of the new region clock. The offset was 690 ms too
low, with a correct error bound of 706 ms, so playout computed a cutoff age of -176 ms. It then raised that to `MinAudioCutoff`, which the fix of
n-live3 had added for direct viewers and which is 0 for attendees. Any error bound above 530 ms had this effect, with or without a pause.

**Fix.** The minimum applies only where it is set.

**Test.** `TestAudioIsOnTimeAtAClockErrorAboveTheDeadline`, and the seed in `TestResumedAttendeePlaysNoLateAudioAfterARegionRestart`.

**Cost.** Those frames are skipped.
