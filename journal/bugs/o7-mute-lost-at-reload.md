# O7: a reload turned the microphone and camera on

**Found by** a tester (a model) of the clients.

**Symptom.** A muted tab that was reloaded on air came back with both sources on, if a second tab had turned them on in between.

**Cause.** The off state was one value for all tabs. Turning a source on cleared it, although the other tabs rightly stayed off.

**Fix.** Each tab also stores its own state. A source starts off if either says so.

**Cost.** None.

**Test.** `TestSourcesStayOffThroughAReloadAfterAnotherTabTurnedThemOn`.

A tester (a model) found one more path: after a disconnection and a reload, selecting a camera cleared the stored off state and left the camera off, so the next reload turned it on.
The state is now cleared only where the source turns on. `TestSpeakerPageReopensTheSelectedDevices` ends with these steps.
