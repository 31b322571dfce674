# A16: a slide from backstage was repeated on air

**Found by** two testers (models), of access and of storage.

**How it showed.** A speaker showed a private slide backstage, and then a still one. On stage, viewers got the private slide every 2.4
s, and it was in the playable files.

**Cause.** The gateway repeats the frames since the last key frame with new capture times, and permission followed those times.

**Fix.** The speaker marks a repetition by the time of its oldest content. That left a program which was offline for the whole time
backstage, and so marked nothing. Feedback now counts the moves backstage, so the program marks what it captured before it learned of a
missed one. Chunk headers carry the age of their content, so the export applies the control log to it too. Applying that age on the
servers was rejected: a restarted server would block every older slide. Recordings of version 1 do not flag repetitions, so their
export still has the slide that was aired.

**Test.** `TestRepeatedBackstageSlideStaysOffAirAndIsReported` and `TestSlideFromAMissedBackstagePeriodStaysOffAir`. On real processes
no viewer and no file had the slide.

**Cost.** Up to 4 bytes in each chunk of a repeated or delayed frame. A speaker whose encoder sends no key frame on request has no
picture until it sends one, and gets a warning.
