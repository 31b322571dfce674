# A20: a paused server put backstage speech in a speaker's file

**Found by** a tester (a model) of access.

**How it showed.** A server was paused for 12 s while a speaker was moved backstage. Up to 24 backstage frames were in the speaker's
file.

**Cause.** The resumed server got chunks before the command, and one server's note that a frame was on air overrode all others.

**Fix.** New recordings are judged by marks and the control log, and have no such notes. For a recording of version 1 the old rule had
stayed. There, a frame near a command is now left out if one server went on airing it while another kept it off air.

**Test.** `TestVersion1FramesThatALateServerAiredBackstageAreLeftOut` and `TestPausedServerAddsNoBackstageSpeechToTheExport`. On real
processes four pauses left no backstage frame in a file.

**Cost.** A recording of version 1 loses the frames that were in flight at such a command.
