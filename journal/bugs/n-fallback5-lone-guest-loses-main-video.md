# n-fallback5: a lone attendee in the fallback region lost its main video

**Found by** a tester (a model) of the shared floor of [X4](x4-home-servers-unreachable.md). It was a regression of that fix.

**Symptom.** With six attendees at home, a seventh that used the fallback region played 2% of the video frames. A lone attendee at home had the same loss.

**Cause.** The floor was divided by attendees, down to 10%, but one attendee needs a whole copy, as a tree does. The idle servers and cells of that side also kept over half of its part.

**Fix.** Each side mints at least 30%, and while the floor is divided a cell with members has at least `minCopyWeight`.

**What failed.** The 30% alone passed in the simulator, and still gave 2% on real processes.

**Test.** `TestLoneAttendeeOnEitherSideOfASplitRegionPlaysMainVideo`.

**Cost.** One attendee in the fallback region takes 30% of the floor from the others. A main video far above the default rate may not fit into that part.

**Seen beside it.** An agent that loses its servers and all its neighbors at once waits about 16 s for its own network before it moves.
