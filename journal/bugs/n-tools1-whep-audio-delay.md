# n-tools1: WHEP players played sound late after a pause in speech

**Found by** a tester (a model) of connectors and reports.

**Symptom.** After the first pause of an ffmpeg speaker, Chromium's audio jitter buffer held 460 to 527 ms for 14 s, with 5 ms for the picture.
On a player with one audio track, each change of speaker added 10 ms, and with Opus frames of 60 ms a quiet speaker took the track from the talker.

**Cause.** The pacer removes its delay by making quiet packets overlap. `AudioWriter` advanced the RTP timestamp by a whole packet for each.
Its idle timeout of 60 ms counted from the start of a packet.

**Fix.** The writer sums the overlap, and drops a packet for each packet's worth of it, in a pause or at a change of source. The idle timeout counts from a packet's end.
On real processes the buffer now stays at or below 50 ms, and RTP time leads arrival time by 18 ms instead of 587 ms.
By their code, the export and pages that run the core were not affected: `fillAudioGaps` drops overlapping packets, and the page's mixer renders each at its capture time.

**Tests.** `TestShortenedPauseAddsNoAudioDelay`, `TestSourceChangesAddNoAudioDelay`, `TestTrackIsNotIdleBetweenLongPackets`.

**Cost.** A speaker who takes a busy track may lose one more packet at the start. Sound can still lag by about one packet.
