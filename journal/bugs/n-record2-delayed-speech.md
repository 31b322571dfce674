# n-record2: commands were placed too early in delayed speech

**Found by** a tester (a model) of the record of clients under faults.

**How it showed.** With an encoder that sends in bursts of 1 s, the last second of backstage speech was in the playable files and could
be heard. The last second of on-air speech before a mute or the end was in no file, with exit 0.

**Cause.** The gateway adds its delay to capture times, and the export applied commands to those. Frames that still waited in the
gateway also got the mark of a later command.

**Fix.** Chunk headers carry the delay, as for [A16](a16-backstage-slide-repeated.md), and the export judges a delayed frame at its
true time. The speaker remembers when it was on air. A frame from such a time that a command overtakes is recorded without a mark, and
is not sent live.

**Test.** `TestCommandsApplyToDelayedSpeechByItsTrueCaptureTime`. On real processes, no backstage frame was played or exported and no
on-air frame was missing, with the link healed at once or after 1 s.

**Cost.** Attendees do not hear speech that was still delayed at a mute or the end. The recording has it.
