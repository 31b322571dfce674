# B1: media that was saved late was in no playable file

**Found by** a tester (a model) of the previous round.

**How it showed.** A speaker's network dropped for the last 10 s of a meeting. They saw "saved" and the export said complete, but no
file had that media.

**Cause.** The export took only frames that a server had aired, or that lay between two such frames.

**Fix.** A frame is exported if its mark and the control log allow it, whenever it was saved; see [on-air-rule.md](../decisions/on-air-rule.md).

**Test.** `TestMediaThatIsSavedLateIsExported` has the four outages, and `TestProgrammeFollowsTheVoiceThroughAnOutage` the picture. On
real processes no saved audio frame was missing after a late resend.

**Cost.** The export needs each region's control log.
