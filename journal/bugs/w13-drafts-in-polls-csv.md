# W13: `polls.csv` listed drafts as polls without votes

**Found by:** a tester (a model), from public bug reports and the manual.

**Symptom.** A saved and a discarded draft had rows with 0 votes.

**Cause.** A discarded draft and a hidden poll have the same state, and the export listed all.

**Fix.** The board notes whether a poll was ever shown, and the export lists only those.

**Test.** `TestPollRowsOmitDraftsAlsoAfterTheyWereDiscarded`.

**Cost.** None.
