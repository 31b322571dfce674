# n-picture2: the programme shows a silent speaker during a turn without saved main video

**Finder.** A tester (a model), on the picture.

**Symptom.** A speaker talked over an uplink of 800 kbit/s, and their program was killed before it had resent its spool. In 10 s attendees saw
300 frames of their thumbnail, and the programme had 287 frames of a silent speaker.

**Cause.** The history notes such a turn as one of the main video, and `selectPicture` uses a thumbnail only for a source without any main frame.

**Test.** `TestProgrammeHasTheThumbnailOfATurnWithoutSavedMainVideo`, marked as expected to fail.
