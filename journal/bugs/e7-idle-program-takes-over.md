# E7: an idle program cut off a live speaker

Found by a tester (a model) of the previous round.

**Symptom.** Starting `meshrelay speaker` elsewhere with a live speaker's link replaced that speaker for over a minute.

**Cause.** A program took a new epoch as soon as it connected.

**Fix.** It takes one only when a page or an encoder connects, and joining takes the link back.

**Test.** `TestOnlyJoiningTakesASpeakersLinkOverAndLeavingEndsThePicture` repeats the steps in Chromium.

**Cost.** None.
