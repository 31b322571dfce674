# n-stores-hangup: SIGHUP to an on-air speaker made backups incomplete

Found by a tester (a model) of the saving fixes, as a lead.

**Symptom.** After a speaker's program got SIGHUP on air, an export from copies of the data directories exited with 1.

**Cause.** The signal ended the process at once, so its last report said that it was on air (B21). df6ce51 made `speaker` stop gracefully,
but not `speaker --synthetic`, nor `attendee`, which runs the speaker agent for a speaker's link.

**Fix.** All three stop as on SIGTERM, unless the signal is ignored as under `nohup`.

**Test.** `TestHangupStopsTheSpeakerGracefully` and `TestHangupStopsTheOtherProgramsThatPublishGracefully`.

**Cost.** These programs outlive their terminal until their media is saved, or that times out.
