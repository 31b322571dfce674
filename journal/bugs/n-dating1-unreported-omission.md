# n-dating1: the export omitted on-air media beside a command without a report

**Found by** a tester (a model) of the timing fixes.

**Symptom.** A muted speaker's program was stopped for 2 s, and unmuted after 0.5 s of that. The speaker's file lacked the other 1.5 s, and the export exited with 0.
Frames that an encoder delivered late across a command were omitted in the same way, for any duration.

**Cause.** The speaker marks a frame as off air if it can have been. The export took every mark as proof, and reported unmarked frames only from 1 s on.

**Fix.** A frame is uncertain, despite its mark, if it overlaps a time that the log has on air and that a capture span of over 250 ms covers. The export withholds
such frames, and reports them beyond 250 ms. After a stall of its own, the speaker extends the span of the first marked frame over that stall. No format changes,
and without `--include-withheld` the files have the same frames as before. They stay out because the speaker's page still showed "muted".

The first version extended the span of every old frame. With ffmpeg at one frame a second that covered each burst, and a slow command then failed the export.

**Test.** `TestCommandDuringAStallOfTheSpeakersProgram`, `TestLateFramesBeyondTheErrorBoundAreWithheld`, `TestLateVideoWithoutAudioIsWithheld`, and as controls
`TestLateFramesWithinTheErrorBoundAreNotReported` and `TestEncoderBurstsAreNoStallOfTheSpeakersProgram`. On real processes the export names 1.5 s and exits with 1.

**Cost.** An overloaded speaker's computer can now cause exit status 1. `--include-withheld` writes the named frames although they are marked.

**Limit.** Late video beside audio that is not late is reported only from 1 s on, since a shared screen's key frame delays video by 0.7 s without any fault.
A backlog that never catches up is dated as a stopped clock, so nothing shows that it began before the command.
