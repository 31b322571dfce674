# A11: a double click undid its command

**Found by** a tester (a model) of the previous round.

**Symptom.** The second click on Mute or Bring on stage hit the reversed button.

**Cause.** The button toggles, and the new state arrived between the clicks.

**Fix.** Since 3e9d211 the console ignores the second click of a double click, and a held key.

**Test.** `TestDoubleClickInTheConsoleSendsOneCommand`, in Chromium.

**Cost.** A button takes one click in 0.5 s.
