# n-links2: one lost ClientHello made ffmpeg's audio 1 s late

**Found by** a tester (a model) of lossy links. The fix of n-flaky4 caused it.

**Symptom.** After the loss of one DTLS datagram to a remote ffmpeg, its audio played at 1,501 ms instead of 519 ms for the whole run.

**Cause.** ffmpeg drops the first ClientHello that it receives, so two copies had no redundancy. The loss of either cost the retransmission
timeout of 1 s. ffmpeg then sent that second in a burst, which the pacer kept as delay.

**Fix.** The UDP sockets send each ClientHello three times. All copies precede the last flight, so they do not trigger n-flaky4.

**Test.** `TestLostClientHelloNeedsNoRetransmissionTimeout`. With real ffmpeg, audio plays at 519 and 514 ms after the loss of the first or second copy.
With 1, 40 and 150 ms each way, ffmpeg sends all 50 frames/s.

**Cost.** One more packet of about 150 bytes in each handshake, also a viewer's.

**Open.** The loss of a later flight still costs 1 s, and setup time stays as delay. That is the remainder of n-audit1, which
`TestInitialBacklogOfALiveEncoderLeavesNoStandingDelay` shows.
