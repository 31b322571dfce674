# n-saved4: offline media was withheld if the program that resent it had no source

Found by a tester (a model) of the saving fixes.

**Symptom.** After a sound check on another computer, a speaker's program ran offline, and was restarted without an encoder or page.
The export withheld all 400 checked on-air audio frames: "no server saw this start".

**Cause.** A program that is standing by takes no epoch, so its epoch log had no link from the offline start to a clock that a server had read.

**Fix.** If the previous start ended in an offline epoch, such a program takes an offline epoch without frames, and names it in its pings while it sends
the links. An offline epoch supersedes no other program.

**Test.** `TestProgramWithoutASourceDatesTheOfflineStartThatItResends`.

**Cost.** The epoch log is written once a second until the spool is resent and the links are sent.
