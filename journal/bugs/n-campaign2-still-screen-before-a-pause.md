# n-campaign2: the checker ignored a still screen that preceded a pause

**Found by** the campaign: seed 1600846 on 0cc551c. Its reduced trial also fails on 9acb7ff. Seed 1601235 has the same cause.

**How it showed.** `on_air_not_exported`: the programme had no picture within 1 s of the silent speaker's key frames at 6.996 s and 7.362 s.

**Cause.** A false positive. The talking speaker's still screen had a frame at 5.912 s. Its program was paused from 7.841 s to 9.151 s, so the next
came at 9.178 s. The programme has both, and the servers' turns show that speaker as the picture until 7.82 s. The checker counted a still screen
between frames under 3 s apart, and after a program's last frame until that program's end. Before a pause it counted only the frame's own instant.

**Fix.** Before a gap of 3 s or more, a still screen counts until its program's interruption, which is the first gap in its thumbnail.
The bounds are those for a program's end. The pause itself does not count, nor does a gap of 3 s in which the thumbnail goes on.

**Test.** `TestStillScreenCoversTheProgrammeUntilItsProgramPauses`, which also expects a violation for a missing still frame and for a picture
that stays frozen during the pause. `TestStillScreenBeforeAPauseIsNoExportViolation` replays both seeds.

**Cost.** None. The relay and the export are unchanged.
