# A27: other speakers heard the end of muted speech

**Found by** a tester (a model) of access and commands.

**Symptom.** After an unmute, speakers 169 ms away heard the last 150 ms before it.

**Cause.** The return feed was judged by the state at a chunk's arrival.

**Fix.** Since 3e9d211 a restriction applies to everything captured before it ended.

**Test.** `TestOtherSpeakersHearNothingThatWasCapturedBeforeAnUnmute`, written after the fix. On real processes, 0 muted frames were heard in 5 mutes.

**Cost.** Speech resumes only once the unmute has reached the speaker.
