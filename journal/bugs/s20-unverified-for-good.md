# S20 and J-18: a whole recording stayed unverified

**Found by** testers (models) of the core and of the record of requests.

**Symptom.** The fallback region's backup exited with 3 for good if the speaker was muted while using it.

**Cause.** Only a speaker's last region gets the closing report. The other one inferred it from later chunks of every stream, and a muted stream has none.

**Fix.** The seal carries the closing reports of speakers whom several regions have recorded. Comparing the streams by majority or sum was rejected, since either can pick the wrong region.

**Cost.** The seal is larger for those speakers.

**Test.** `TestBackupIsCompleteAfterAMuteOnTheFallbackRegion`.
