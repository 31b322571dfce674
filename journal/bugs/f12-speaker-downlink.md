# F12: a speaker with a narrow downlink heard nobody

**Found by** a tester (a model) of the live path.

**How it showed.** Behind 1 Mbit/s and a queue of 700 ms, a speaker played none of the others' audio. With 2 s, nobody heard that speaker either.

**Cause.** The forwarder sent the main video without congestion control. Audio expired in its queue, and feedback came too late to count.

**Fix.** The speaker declines video in its pings once feedback waits 180 ms for 200 ms, or an eighth of the packets are lost. It tries again after 3
s, and three times later after each failure, up to a minute.

**Test.** `TestSpeakerWithANarrowDownlinkHearsAndIsHeard`, with queues of 50 ms, 700 ms and 2 s.

**Cost.** Such a speaker sees a still picture, and its page does not say why. Each try can delay or lose some of the audio that it hears.
