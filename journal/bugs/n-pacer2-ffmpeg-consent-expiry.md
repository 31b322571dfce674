# n-pacer2: ffmpeg without audio exited after 30 s at a low frame rate

**Found by** a developer (a model), in runs of ffmpeg 9 against the pacer.

**Symptom.** At one frame a second and without audio, ffmpeg exited with "Consent Freshness expired".

**Cause.** `whip_write_packet` reads one datagram per media packet (read in a fork of ffmpeg's `whip.c`). The gateway sent four REMB messages and one
receiver report a second, besides PLI, so the STUN responses stayed queued behind them. ffmpeg offers only `nack`, and discards all other RTCP.

**Fix.** A publisher without audio whose offer has only that feedback type gets only NACK. All other offers get the same RTCP as before.

**Test.** `TestVideoPublisherThatOffersOnlyNACKGetsNoOtherRTCP`. On real processes, ffmpeg failed after 32 s without the fix. With it, inputs of 70 s
at 1 and 0.2 frames a second ran to their end.

**Cost.** Such a publisher gets no receiver reports, and no PLI even if it would act on one without offering it.
