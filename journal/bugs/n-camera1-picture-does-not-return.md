# n-camera1: a browser speaker's camera picture did not return (open)

**Found by** `TestSpeakerPageControlsWhatIsPublished`, in one of two full runs of 1f46cc6.

**Symptom.** The viewer kept a dark picture for 90 s, while the speaker's page offered "Camera off".

**Cause.** Not isolated. It can be in the page, the gateway or the test, and can be a regression. No fix was tried.

**Test.** The same, unchanged, and marked as intermittent.
