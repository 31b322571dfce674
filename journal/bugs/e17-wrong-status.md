# E17: pages showed a wrong status

**Found by** a tester (a model).

**Symptom.** Three open microphones were marked as talking. A removed speaker was listed as on stage. Peering was logged as turned on against the
subnet map. A thumbnail had the wrong name for 1.5 s.

**Cause.** WHEP audio carried no level, which the page took for speech. The state ignored removals, and the command ignored the map.

**Fix.** WHEP audio has the level of RFC 6464, and that command is refused. Since 3e9d211 a removal takes the speaker off stage. The last symptom did
not recur: in 10 switches between recorded clips whose thumbnails were key frames only, a name lagged by at most 0.21 s, the page's refresh interval.
A real encoder was not tried.

**Test.** `TestWHEPPageDoesNotMarkAnOpenMicrophoneAsTalking`, `TestPeeringIsNotTurnedOnAgainstTheSubnetMap` and
`TestRemovalUsesTheNormalSubjectAndTakesASpeakerOffStage`.

**Cost.** 8 bytes for each audio packet to a WHEP viewer.
