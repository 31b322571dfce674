# n-older3: the speaker page went on air after a sleep or a closed terminal

**Found by** a tester (a model) of earlier fixes.

**Symptom.** After the browser and the program were stopped for 50 s, or after SIGHUP and a restart, the page was live without a click.

**Cause.** The 30 s limit counted from when the page noticed a failure, which is after the sleep or never. SIGHUP ended the program as
a crash does.

**Fix.** The page leaves if over 30 s of calendar time pass between two timer ticks. SIGHUP stops the program as SIGTERM does, except
under `nohup`.

**Test.** `TestSpeakerPageLeavesAfterALongSleepThatItsSessionSurvives`, `TestHangupStopsTheSpeakerGracefully`. No real suspend was run.

**Cost.** Setting the clock forward by over 30 s also leaves. The page can send until its first tick after the sleep, nominally 100 ms.
