# n-second1: a region that missed a meeting emptied its export

**Found by** a tester (a model) of the later fixes to saving and commands.

**Symptom.** A meeting with `start_live` ran while one region was down. That region then started first, with `false`. The export had 0 of
250 audio frames and exited with 0. Since the fix of n-commands1, setting `true` again did not help.

**Cause.** When regions disagree, waiting wins, in `chooseStartLive` and in `HandleReport`. Both overwrote the only record that the meeting
had been live, and the export applied `false` to all of it.

**Fix.** Waiting still wins on the servers, but a server that gives up `true` for a log with entries stores `HasStartedLive`, and heartbeats
spread it. The export then keeps a speaker's unmarked frames from their first contact with a server on, unless a command took them off air.
It treats earlier ones as uncertain.

**Tests.** `TestExportKeepsAMeetingThatAWaitingRegionMissed` and `TestExportKeepsWhatARegionAiredBeforeTheRegionsAgreedOnWaiting` fail
without the fix. `TestExportOmitsWaitingSpeakersOfRegionsThatStartedApart` checks that waiting speakers stay out.

**Cost.** A heartbeat flag and a record type. The return to waiting was not dated. Since n-startlive1 it is, and a region that only missed the meeting causes none.
