# n-campaign8: the programme lacks a key frame before a switch to a congested speaker (open)

**Found by** the campaign: `--replay 4200284 --faults=8,14,15,16,18` on 4a321ff.

**Symptom.** `on_air_not_exported`. The programme cuts at the new speaker's key frame, and so lacks the old speaker's from about 100 ms later, which attendees saw. The speaker's own file has it.

**Cause.** Not isolated. The cut follows the export's rule. Probably no attendee played the congested speaker's picture, so the checker saw no switch.

**Test.** `TestProgrammeKeepsAKeyFrameBeforeASwitchToACongestedSpeaker` is marked.
