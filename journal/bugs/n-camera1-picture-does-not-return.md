# n-camera1: a browser speaker's camera picture did not return

**Found by** `TestSpeakerPageControlsWhatIsPublished`, which failed in 3 of 12 runs.

**Symptom.** After a reload, a click on Camera off left the camera off, and viewers kept the name card.

**Cause.** While another publisher has the link, the page shows Mute and Camera off as released, and a click turns the source off. The page took two of its own
sessions for another's: that of the unloaded page, until the program saw its end, and a new one that the program reported as connected before the browser did.
A trace of the button showed that state after 27 of 32 reloads, mostly for under 0.2 s, and one click within it. The rule dates from 3e9d211.

**Wrong guess.** That the button moved under the pointer. Reloads directly after joining showed no lost click in 74 tries.

**Fix.** A session is the page's own from the response to its offer on. An unloading page stores its session's ID for the next page.

**Test.** `TestSpeakerPageDoesNotTakeItsOwnSessionForAnotherPublisher` holds both states.
