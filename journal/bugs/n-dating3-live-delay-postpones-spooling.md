# n-dating3: the live delay postponed spooling

**Found by** a tester (a model) of the timing fixes. The fix of n-live5 caused it.

**Symptom.** ffmpeg sent 20 s that ended with one frame in 3 s. After SIGKILL of the speaker, 0.3 s after ffmpeg's exit, the export had 782 of 1,001 audio packets.

**Cause.** The gateway's pacer held each frame in memory until its live time.

**Fix.** The pacer publishes a frame at its capture time. The speaker numbers and spools it at once, and delays only the live queue.
At the live time it checks the stage again, so a command during the delay keeps the frame from attendees.

**Test.** `TestLiveDelayDoesNotPostponePublication`, `TestDelayedFrameIsSpooledAtOnceAndSentAtItsLiveTime`. The tester's script exports 900 packets, as before n-live5.
The other 2 s are media that ffmpeg sent ahead of the clock at the end of its file. Their time in the recording is after the crash.

**Cost.** The spool can send a delayed chunk for the recording before it is sent live, so a delayed speaker uploads more.
