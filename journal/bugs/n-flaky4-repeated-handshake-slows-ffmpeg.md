# n-flaky4: a repeated DTLS flight slowed ffmpeg for the whole session

**Found by** `TestFFmpegSpeakersWhoTakeTurnsHaveAllAudioOnTime`, under CPU load.

**Symptom.** One ffmpeg 9 sent 2.5 s of media in 15 s, while another on the same cores ran in real time. It did not recover when the load ended.
This showed in 5 of the test's first 7 failures, beside 10 to 20 busy loops for each core.

**Cause.** ffmpeg drops the first ClientHello, so the gateway repeated a publisher's flights after 50 ms instead of 1 s. If ffmpeg took longer than that to answer
the last flight, a copy reached it after the end of its handshake. `strace` shows that it then waits for an incoming packet before each one that it sends,
and gets about eight RTCP packets a second. A round trip of over 50 ms to `--listen-whip` causes the same repetition.

A first guess was that ffmpeg's two `-re` inputs throttle each other. Without WHIP, neither pauses nor load showed that.

**Fix.** The timeout is 1 s again, and the UDP sockets send each ClientHello twice. ffmpeg's handshake takes about 30 ms.

**Test.** `TestSlowPublisherReceivesNoEarlyHandshakeRetransmission`. With ffmpeg's last flight delayed by 120 ms, 4 of 4 real encoders were slowed before the fix and 0 of 4 after it.

**Cost.** One more packet of about 150 bytes in each handshake, also a viewer's.

**Second fix.** A stall of over 1 s at that step still caused a retransmission. A publisher's own socket now sends the last flight only once to an address of this machine,
if the publisher requested no certificate, as ffmpeg does. `TestStalledLocalPublisherReceivesOneLastFlight` fails without that. With ffmpeg's last flight delayed by 1.5 s,
3 of 3 real encoders were slowed before and 0 of 3 after. If a local firewall or proxy drops that flight or its answer, the handshake now times out.

**Third fix, which replaces the second.** Across a network a stall cannot be told from a loss, so `--listen-whip` had to retransmit. The gateway now
removes the effect instead: after a handshake of 1 s or more, it answers each tick in which a frame ended with an empty receiver report. Behind a relay that stalls for 1.5 s,
3 s of audio took 32 s before. `TestFFmpegSendsInRealTimeAfterARetransmittedFlight` replaces the tests of the filter.

**Cost.** Such a session gets about 60 more small packets a second.
