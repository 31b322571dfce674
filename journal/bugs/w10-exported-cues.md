# W10: Exported captions differed from the live ones

**Found by:** a tester (a model), from public bug reports and the manual.

**Symptom.** Words typed after a pause were exported 18 s early. A cue ended 1 s after a remark began, or before its last word. A pasted paragraph was cut inside a word, and reordered.

**Cause.** The export had only the last post of an ID, with a duration from its start, and ended it at the next cue. The form cut after 200 characters, and gave all parts one start.

**Fix.** A cue ends when pages last showed it. A caption that grew for over 4 s is exported in stages, from the earlier posts with which it begins. The form cuts between words, and starts lines at least 1 s apart.

**Test.** `TestCuesCoverTheTimeForWhichAPageShowedThem` and `TestPastedParagraphIsCaptionedInWholeWordsAndInOrder`. The export's test of WebVTT expected the cut at the next cue, and now expects it at the second.

**Cost.** Two cues can overlap. A server keeps every post of the current meeting parsed in memory.

**Rejected.** Exporting every post: corrected words would return.
