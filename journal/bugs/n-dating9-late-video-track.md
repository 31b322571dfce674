# n-dating9: a file whose video starts after its audio has no lip sync at first (open for small offsets)

**Found by** a tester (a model) of the timing fixes.

**Symptom.** With video from second 2, the picture led the sound by 1.97 s at first. Offsets of 0.2 to 0.3 s in either direction gave errors of that size.

**Cause.** ffmpeg sends the earlier track's excess at once, and the first burst's tracks were aligned at their starts.

**Fix.** The first burst is also held if its audio is read first. Video whose lead is at least 0.6 s below the audio's is postponed by the difference.

**Test.** `TestTrackOffsetKeepsLipSyncIfAudioIsReadFirst`. With ffmpeg and 2 s, lip sync is within 22 ms.

**Cost.** Such a session's first pictures wait about 50 ms.

**Open.** Video under 0.6 s late and audio under 0.4 s late keep their error during the first burst; `TestSmallTrackOffsetKeepsLipSync` is marked.
An ordinary burst of 0.5 s of which one track is only partly read looks the same when the hold ends.

**Attempt.** With both thresholds at 100 ms the marked test passes, but ffmpeg's sessions do not improve. With offsets of 0.3 s, on an overloaded machine,
the first picture was over 50 ms from its sound in 17 of 18 sessions, before and after. So the thresholds are not the only cause, and a fix must be measured with ffmpeg.
