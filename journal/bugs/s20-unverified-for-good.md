# S20 and J-18: a whole recording stayed unverified

**Found by** testers (models) of the core and of the record of requests.

**Symptom.** The fallback region's backup exited with 3 for good if the speaker was muted while using it.

**Cause.** Only a speaker's last region gets the closing report. The other one inferred it from later chunks of every stream, and a muted stream has none.

**Fix.** The seal carries the closing reports of speakers whom several regions have recorded. Comparing the streams by majority or sum was rejected, since either can pick the wrong region.

**The second case.** A program that crashed with an empty spool left its epoch open, since a later start closed only the epochs that it found in the spool. A start that finds
an empty, undamaged spool and no sign of a loss now closes the previous start of its epoch log. Closing by the epoch links on the server was rejected: they do not tell whether
that start had lost media.

**Cost.** The seal is larger for speakers in several regions. Somebody who deletes the spool's files and keeps the epoch log closes the epoch too. Two crashes in a row
with no contact in between can still give 3.

**Test.** `TestBackupIsCompleteAfterAMuteOnTheFallbackRegion`, `TestRestartClosesAnEpochThatLeftAnEmptySpoolButNotALostOne`.
