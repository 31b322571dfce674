# A10: a source that was off came back on

Found by a tester (a model) of the previous round.

**Symptom.** A reload, a change of device, or a key pressed while a device opened put a muted speaker on air. Capture went on after the meeting.

**Cause.** The off state belonged to a track, and was lost with it.

**Fix.** `Capture` keeps the state apart from the tracks, stores it in the browser, and discards a device that opens after it was turned off. See
`speaker-page-controls.md`.

**Test.** `TestSpeakerPageKeepsSourcesOff` and `TestSpeakerPageEndsCaptureWithTheMeeting` repeat the steps in Chromium.

**Cost.** None.
