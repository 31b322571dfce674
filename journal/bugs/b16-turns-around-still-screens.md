# B16: the programme lost turns around a still screen

**Found by** a tester (a model) of storage.

**How it showed.** The programme lacked the turn after a still screen, or the screen after an interjection (21 of 71 frames). In a
partition it had 51 frames of the other region's speaker.

**Cause.** Servers noted which frames were the main picture, and the export guessed the turns from their order. A still screen's frames
were single points: one captured just after the next speaker's key frame ended that turn, and another region filled the time between
two.

**Fix.** Servers note turns. A turn starts when the channel switches, and lasts until the next one, across pauses of up to 2.9 s. A
turn that lies wholly within another does not end it. For version 1 the export joins the single frames.

The campaign then found two faults of this fix in 3 of 2,000 seeds: a turn of one frame was dropped, and a still picture outlasted its
speaker's time on air. `TestProgrammeFollowsTurnsThatEndAbruptly` replays those seeds.

**Test.** `TestProgrammeHasEveryTurnAfterAStillScreen`, `TestProgrammeReturnsToAStillScreenAfterAnInterjection`,
`TestProgrammeKeepsItsRegionsStillScreenInAPartition` and `TestVersion1StillPictureKeepsItsTurnAndEndsNoOther`. On real processes the
programme lacked 2 of 792, 0 of 68 and 0 of 23 frames.

**Cost.** A new type of history note. The old speaker's frames that were captured after the new key frame stay out of the programme. So
does the picture of an interjection of under 1 s in a recording of version 1.
