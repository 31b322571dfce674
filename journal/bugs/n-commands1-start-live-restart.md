# n-commands1: a restart with another `start_live` changed what had been on air

**Found by** a tester (a model) of the fixes to commands and rehearsals.

**Symptom.** A finished meeting exported 0 of 250 audio frames with exit 0. In another order of starts, viewers heard a backstage speaker.

**Cause.** Each start chose the value again and overwrote the stored one, which the export applies to the whole meeting.

**Fix.** A log with entries keeps its stored value, and heartbeats tell the starting servers so. A file that is written before the choice is
marked provisional.

**Test.** `TestMeetingKeepsStartLiveThroughARestartOfAllServers`.

**Cost.** After a speaker has connected or a command was given, a new value applies only to the next meeting. A heartbeat flag and a record
type.

**Remainder.** The export still omitted aired media if a region started alone without the meeting's log; see n-second1.
