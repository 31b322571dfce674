# T1: The checker excused too much

**Found by:** A tester (a model), by reading.

**Symptom.** A silent region passed, no command or playable file was checked, and two lost disks excused every earlier chunk.
`rescue_priority` had five exemptions.

**Cause.** The checker knew only the first five promises, and not which servers had lost a chunk.

**Fix.** 3e9d211 added `audio_stall` and the checks of commands and exports. A chunk is now excused only if every server that acknowledged
it has lost its disk. The checker still cannot see a copy that a server fetched from a sibling. The five exemptions stay: each follows from
the definition, which needs a first request for audio that the server holds and can deliver in time.

**Test.** `TestRecordingViolations`, `TestAudioStall` and `TestCommandViolations`.

**Cost.** None.
