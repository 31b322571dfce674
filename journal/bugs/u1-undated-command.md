# U1: media was withheld when a command could not be dated

**Found by** the campaign, with the seeds 521327, 530134, 543653, 1003882 and 1100813.

**How it showed.** The export named 2 to 12 s of on-air media as withheld, and exited with 1.

**Cause.** Only completed round trips were noted, for one process, in notes that are less durable than the command. An earlier analysis called two of
these seeds undatable. It had considered only what was stored: in both, packets had crossed the backbone.

**Fix.** A command that takes a speaker off air needs only an earliest time, and any message toward its issuer gives one.
- A dial carries its sender's clock. A dial or heartbeat is noted while no round trip is.
- The entry carries the latest times that its issuer had from the speaker and from six servers, so they are as durable as the command.
- Notes name the computer's boot. Its processes share a clock, unless the calendar shows that the clock can have stopped.
- A speaker's marks date its going on air (521327). The export names the frames of every command whose bound exceeds 250 ms.

**Not possible.** A region gets no packet from the speaker's side while its processes run, accepts a command, and all its computers reboot before the heal.
Let those processes run a minute earlier, with calendars a minute ahead that are corrected while the computers are down. Every program then sees the same inputs,
and all that speech was backstage. Only trust in calendars separates the two runs, so the export withholds and names the media.

**Test.** `TestCommandsAreDatedWithoutClockReadings`, `TestDialDatesACommandAcrossAReboot`, `TestEntryDatesItselfWithoutNotes` and `TestBootClockDatesACommandAcrossARestart`.
On real processes, the last case went from 0 to 238 of 238 audio frames. `TestMediaThatAnUndatedCommandCanHaveTouchedIsNamed` checks the remainder,
which is a condition of the promise. `TestMediaBeforeAnUndatedCommandIsExportedOnRequest` checks that no frame is lost.

**Cost.** Up to 241 bytes in such an entry, 18 in a dial and 9 in a clock note.
