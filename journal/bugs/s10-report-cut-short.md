# S10: a speaker's report lost its newest epochs

**Found by** a tester (a model) of the core.

**Symptom.** After 12 to 22 reconnections of an encoder, the export exited with 0 while 8 s on air were unsent.

**Cause.** A poll cut the report to 290 bytes, oldest epoch first. The report of earlier starts and the list of saved chunks were cut likewise.

**Fix.** The three sets take the whole datagram, and `SplitPoll` divides them by epochs. Each part has the oldest epoch, so that a later start, which knows only the epochs in the spool,
closes all of the program's. Reporting only the newest epoch was rejected: nothing would then close the earlier ones.

**Cost.** One more datagram to each server, for about every 10 epochs, with each report.

**Test.** `TestExportStatusIsTrueAfterManyEpochsOfOneProgram`, `TestSplitPollCarriesEveryEpoch`.
