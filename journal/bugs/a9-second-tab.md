# A9: a second tab showed muted while the first was on air

Found by a tester (a model) of the previous round.

**Symptom.** Mute and Camera off in a second tab showed "Live" and muted. Attendees still heard and saw the first tab.

**Cause.** The page combined the program's state with its own switches, whoever published.

**Fix.** A page shows no source as off while another publishes, and says so. Its off switches reach the other tabs of the browser.

**Test.** `TestSecondSpeakerPageNeverShowsMutedWhileTheFirstIsOnAir` repeats the steps in Chromium.

**Cost.** None.
