# n-input16: stopping the agent discarded the end of an encoder's media

**Found by** a tester (a model) of the clients and connectors.

**Symptom.** ffmpeg sent 10 s by RTMP and exited. After Ctrl-C on the agent, the export lacked 0.5 to 1.7 s, and exited with 0.

**Cause.** The stop killed the transcoders with their input, and gave up the frames that were still ahead of the clock after 3 s.

**Fix.** The stop closes the connections, and the transcoders convert what has arrived, also in SRT's buffer. Frames that are up to 4 s ahead after the wait go to the recording at once.

**Cost.** The stop takes as long as that conversion, at most 10 s. Beyond those limits the log names the loss, and the export does not.

**Tests.** `TestStopConvertsWhatHasArrived` and `TestFlushRecordsALeadOrReportsItsLoss`.

## A terminal's Ctrl-C

**Found by** a tester (a model) of that fix.

**Symptom.** A SIGINT to the agent's process group still lost 1.9 s by SRT, without a line in the log.

**Cause.** The transcoders got the signal too, and the stop hid their errors.

**Fix.** Each has a process group of its own, and ends with its input. A failure during the stop is logged.

**What remains.** A service manager that signals every process ends them too. With systemd, that needs `KillMode=mixed`. The Windows variant has not run.

**Test.** `TestTranscoderIsOutsideTheAgentsProcessGroupAndItsFailureInAStopIsLogged`.
