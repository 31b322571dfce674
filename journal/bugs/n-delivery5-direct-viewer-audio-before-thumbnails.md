# n-delivery5: a direct viewer lost audio while five thumbnails went on

**Found by** a tester (a model) of live delivery.

**Symptom.** Behind 500 kbit/s, a WHEP viewer received 65% of the audio and 4 frames a second, with no recovery. An agent played 99.7%.

**Cause.** Congestion was one boolean, which lowered the viewer only to `ThumbnailLevel`.

**Fix.** While a viewer is congested, `levelLimiter` measures its audio loss. Over 6% removes the thumbnails, and then the picture. The level rises by one
after 15 s, and after 45 and 60 s if that fails. Loss that remains at a lower level raises the threshold for 5 minutes. If half of the loss remains without
video, video returns at once. Video reports could not drive this, because there are none at `AudioLevel`.

**Test.** `TestViewerKeepsTheHighestLevelThatCostsNoAudio` and `TestMaxLevelOfAViewerOutlastsItsCongestion`. On real processes the viewer receives 98% of the
audio, and 30 frames a second between retries.

**Cost.** In the test's model, retries cost 1 to 3% of the audio. A congested viewer with 15% random loss has no video for 5 to 10 s, and no thumbnails for
twice that, in every 5 minutes. Audio loss under 6% removes no video.
