# The export exited with 0 while an encoder still had on-air media to deliver

**Found by** a tester (a model) of the clients.

**Symptom.** An RTMP encoder's network was down across the end. The export was complete, and lacked the last 4 s, which arrived later.

**Cause.** The speaker reported the end of its on-air media as soon as it learned of the command.

**Fix.** While an encoder is connected, that report waits until its frames have reached the end of the last time on air.

**Cost.** The export exits with 3 until a silent encoder catches up or its connection times out, and for as long after the end as an encoder is behind the clock.

**Test.** `TestSpeakerHasNotFinishedWhileItsEncoderIsBehindTheEnd`.
