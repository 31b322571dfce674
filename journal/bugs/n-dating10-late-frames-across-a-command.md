# n-dating10: on-air frames that an encoder delivers after a restriction are not in the speaker's file (limit)

**Found by** a review (by a model) of the manual against the promises.

**Symptom.** An encoder's audio is 1 s late at a mute. The last second before the mute is saved, and is in no playable file. The export names it and exits with 1.

**Cause.** The fix of n-older7 needs a frame to be on air at every time at which it can have been captured.

**Why no fix exists.** Encoder A captures a frame 1 s before the mute, and stalls for 2 s. Encoder B stops its RTP clock at that moment, and captures and sends its next frame
1 s after the mute. Both deliver the same timestamp at the same time. Any rule that exports A's frame exports B's muted one, as n-older7 showed on real processes.
So the promise of complete files and that of no off-air media cannot both hold, and the second wins. `--include-withheld` writes the named frames.

**The silent case** is [fixed](n-dating10-standing-backlog-by-whip.md): a backlog that never catches up keeps its span, so the export names it.

**Test.** `TestLateFramesFromBeforeAMuteAreWithheldAndReported`.
