# S9: a detailed slide made the export incomplete

**Found by** a tester (a model) of the core.

**Symptom.** With a slide shared before going live, the export exited with 1, "not valid H.264", and lacked 2 to 3 s of picture.

**Cause.** A large key frame is sent in parts, between which delta frames continue the earlier picture. The export rightly omits those if it lacks that picture. Each omission started a new clip,
and the parts were joined only within a clip.

**Fix.** One joiner serves the whole track.

**Cost.** None.

**Test.** `TestFirstKeyFrameIsExportedWithoutTheFramesBetweenItsParts`.
