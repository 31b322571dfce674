# n-dating11: a speaker's crash can lose more than 150 ms of unsaved media (open)

**Found by** a review (by a model) of the manual against the promises. The released manual limits that loss to 150 ms.

**Symptom.** Two kinds of frames are only in memory for longer: those that an encoder sends ahead of the clock, as ffmpeg does by 0.5 to 2 s,
and those of the first 2.5 s while no server has answered. Neither counts as saved, and no attendee has got them.

**Cause.** The spool takes a frame once it has its final epoch, counter and timestamp.

**Attempts.**

- The pacer published each frame at its arrival. A new publisher's frames then preceded the old one's, which cannot be withdrawn once numbered:
  `TestLongBurstIsPublishedWholeUnlessANewPublisherReplacesIt` failed on decreasing capture times.
- The wait for a server was cut to 50 ms. An ordinary restart then began with an offline epoch, which is never live:
  `TestSpeakerRestartsInTheSameSecondWithHigherEpochs` failed.

A fix is not impossible. It needs a second log of frames without a number, which the next start numbers exactly once. That was not built.

**Test.** `TestMediaAheadOfTheClockIsPublishedWithin150Milliseconds` and `TestFirstFrameWithoutAServerIsSpooledWithin150Milliseconds` are expected to fail.
