# n-dating8: ffmpeg started right after going on air lost its first 2 s of video

**Found by** a tester (a model) of the timing fixes.

**Symptom.** In 3 of 6 sessions that began 0.2 s after a move on stage, the speaker's file lacked video up to the second key frame.

**Cause.** If the audio of the first burst was read first, its delay was subtracted from the video's capture times before the pacer added it again.
The pacer limited the source time to that intermediate value. It lay up to 0.5 s before the session, so some frames were marked as backstage.

**Fix.** The pacer keeps the source time of an original frame.

**Test.** `TestFirstBurstHasNoSourceTimeBeforeItsSession`. With ffmpeg, 8 of 8 sessions are complete.

**Cost.** None is known.
