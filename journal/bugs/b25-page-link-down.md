# B25: the speaker page lost 7 s when the network disconnected

Found by a tester (a model) of the clients.

**Symptom.** With the laptop's only interface down for 15 s, the recording lacked 7 s, while the page said that media was kept.

**Cause.** Browsers send UDP from the interface's address even to a local program. The session ended with that address, and ICE took seconds to notice.

**Fix.** Chromium publishes over ICE-TCP to a loopback port. Firefox 153 does not connect to that, but goes on encoding without a path. Its page keeps
15 s of encoded frames, and continues the session with them on a WebSocket. In an outage of 42 s, no audio was lost.
Encoding with WebCodecs was built first and dropped: that Firefox's H.264 encoder holds back 41 frames in every mode.

**Test.** `TestSpeakerPageKeepsItsSessionWithoutANetwork`, `TestSpeakerPageOverUDPKeepsItsSessionWithoutANetwork`, `TestFirefoxSpeakerKeepsItsSessionWithoutANetwork`,
`TestWholeFramesContinueTheRTPPacketsWithoutAGapOrADuplicate`. The tested Firefox lacks the H.264 plugin, so its video's timestamps and key frames were checked with VP8.

**Cost.** One more loopback port. In Firefox, a worker that copies each frame, and about 3 MB.

**Other browsers.** At its load, the page tries a WHEP session over loopback TCP, and publishes that way if it connects. If it does not, an early
click on Join waits up to 5 s. `TestSpeakerPageWithoutEncodedTransformKeepsItsSessionWithoutANetwork` shows this in Chromium without its identification.

**Not verified.** Safari could not be tested. A browser that connects to no loopback port still loses the session, and its page names the period that the recording lacks.
`TestSpeakerPageWithoutLoopbackTCPKeepsItsSessionWithoutANetwork` shows the lost session in a Chromium whose page drops TCP candidates, and is expected to fail.
