# n-export3: audio at a change of epoch left the speaker's file

**Found by** `TestPromisesHoldForCommandsUnderFaults`, in 2 of 2 runs.

**How it showed.** A speaker's file lacked one saved audio frame, and the export had one file more than usual.

**Cause.** A program starts a new epoch at a key frame, which can be older than the old epoch's last audio. The export took that for
two programs at once, and moved the audio to a file for overlaps.

**Fix.** Each kind's overlap starts at the later epoch's first frame of that kind, if that is within 1 s of the epoch's start.

**Test.** `TestAudioAroundAChangeOfEpochStaysInTheSpeakersFile`. The test that found it passed in one run.

**Cost.** None.
