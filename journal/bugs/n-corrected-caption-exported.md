# The export had the replaced text of a caption

**Found by** a tester (a model) of the fix of W10.

**Symptom.** "Revenue rose by 1" was replaced 6 s later by "Revenue rose by 15". The export had both as cues.

**Cause.** Any earlier post that was a byte prefix of the last one counted as a stage of its growth.

**Fix.** A post is a stage only if the last one does not extend its final word or number. In scripts without spaces, each character ends a word.

**Cost.** A post that stops inside a word is no stage, so its earlier words can be exported with the next stage.

**Test.** `TestReplacedCaptionIsAStageOnlyIfItsWordsRemain`.
