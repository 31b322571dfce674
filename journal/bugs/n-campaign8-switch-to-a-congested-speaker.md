# n-campaign8: the programme lacks a key frame before a switch to a congested speaker (the checker's error)

**Found by** the campaign: `--replay 4200284 --faults=8,14,15,16,18` on 4a321ff.

**Symptom.** `on_air_not_exported`. The programme cuts at the new speaker's key frame, and so lacks the old speaker's from about 100 ms later, which attendees saw. The speaker's own file has it.

**Cause.** The servers' turn of the new speaker starts with its key frame at 7.081 s, and the old speaker's key frame is at 7.161 s. One track cannot hold both,
and every switch omits such frames. The checker recognized a switch only by the new picture, which no attendee could play here.

**Fix.** The checker also accepts the cut if attendees stopped seeing the old speaker within 750 ms of the new key frame. The export is unchanged:
keeping the old speaker would replace recorded frames of the turn's owner.

**Tests.** `TestProgrammeKeepsAKeyFrameBeforeASwitchToACongestedSpeaker`, now `TestSwitchToACongestedSpeakerIsNoViolation`. `TestProgrammeWithAnotherSpeakersPictureIsAViolation` still detects a wrong cut.

**At the start.** In seed 5000142 of 91e37c4, the picture switches as the meeting goes live. The programme starts with the new speaker's second key frame, since the first is within the
command's error bound, and omits 126 ms of the old speaker so that it does not flash.
Starting with any key frame that lies in some server's turn did not change that seed, and was dropped. No server's turn has that frame: three of four date the new turn 133 ms before it.
It is the overlap that every switch omits, so the manual states it. The checker is unchanged, and can still report such a seed.
`TestProgrammeStartsWithItsFirstTurnAndTheOtherSpeakerKeepsTheirFrames` checks the behavior.
