# n-export1: media was lost when timestamps ran out after 119 hours

**Found by** a tester (a model), on a build with a shifted clock.

**How it showed.** Half the audio of a speaker's program that had run for 119 hours was in no playable file, with exit 0.

**Cause.** Timestamps have 32 bits of 0.1 ms, and the history compared them without wrap-around. A new epoch at 119 hours prevented
that, but began amid a group of pictures, so the video up to the next key frame was in no file.

**Fix.** From 119 hours on, the next key frame of main video starts the new epoch. Without one it starts 10 minutes later, which is
before the wrap.

**Test.** `TestMediaIsExportedAcrossTheEndOfTheTimestamps` and `TestNewEpochStartsBeforeTimestampsWrap`.

**Cost.** The thumbnail lacks the frames up to its own next key frame, once in 119 hours.
