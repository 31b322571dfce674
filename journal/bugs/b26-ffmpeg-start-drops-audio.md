# B26: ffmpeg's fast start cost audio packets

**Found by** a tester (a model) of clients.

**How it showed.** With `ffmpeg -re`, 48 of 1,401 saved audio packets were in no playable file.

**Cause.** ffmpeg makes up for its handshake by sending 5% fast. Capture times followed the arrivals, so packets overlapped, and the
export dropped those that did not fit.

**Fix.** The gateway delays audio that is ahead of the clock, and gives the delay back in pauses; see [encoders.md](../decisions/encoders.md).

**Test.** `TestAudioAheadOfTheClockKeepsItsDurationUntilAPause`. On real processes 0 of 1,401 packets were missing, and 1 in a run at a
load average of 436. Four later runs lacked none.

**Cost.** The speaker is heard later until they pause. A file cannot hold more audio than its duration, so it lacks as many packets as
the delay shrinks by: in pauses at -55 dBov or quieter, and the last 40 ms also during sound.
