# K2: A region stayed silent after an outage of its links

**Found by:** A tester (a model) of the previous round.

**Symptom.** `uplink-outage` had 1% of its audio to the end, and `downlink-outage` 71%.

**Cause.** Starving attendees spent the floor on requests, and the directives that would repair the mesh were dropped. Nothing measured a
downlink.

**Fix.** In 3e9d211 a collapsed cell returns all members to waiting ([growth-after-an-outage.md](../decisions/growth-after-an-outage.md)), and attendees
fit their level to the downlink ([narrow-downlinks.md](../decisions/narrow-downlinks.md)). At full size, the first 24 s of `uplink-outage` have no
violation, and 99.9% of the audio from 12 s. `downlink-outage` was not run again.

**Test.** `TestRegionOnWeakUplinksStartsAndRecovers` and `TestThrottledDownlinksKeepAudioAndRecoverWithinSeconds`. With 1,000 attendees,
audio is whole 2 s after the uplinks return; df5f54c stays under 80% and exceeds the cap.

**Cost.** In a collapse, those who still have audio wait too.
