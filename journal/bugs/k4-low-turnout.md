# K4: Few attendees on large servers had no video

**Found by:** A tester (a model) of the previous round.

**Symptom.** `low-turnout` had 56% of its audio and no main video.

**Cause.** Attendees hashed over all configured cells, and each cell seeded a copy from its own part of the floor.

**Fix.** In 3e9d211 the servers assign cells by the counted audience ([cell-assignment.md](../decisions/cell-assignment.md)). A shortened run at full
size has all audio and main video.

**Test.** `TestFewAttendeesOnServersForManyHaveFullQuality`. It cannot run on df5f54c, which lacks `planned_attendees`.

**Cost.** Attendees move when groups split or merge.
