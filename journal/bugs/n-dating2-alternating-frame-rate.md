# n-dating2: a source that alternates slides and motion lost live media at every change

**Found by** a tester (a model) of the timing fixes. The fix of n-review2 caused it.

**Symptom.** With cycles of 8 s at one frame in 2 s and 6 s at 30 fps, a viewer got 72% of the audio and 66% of the video.

**Cause.** The live delay expired during each period of motion, with a skip. The next slides lost two bursts before it returned.

**Fix.** A stall leaves the distance of the video's timestamps unchanged, so bursts with distant timestamps prove a source with slides.
Its delay shrinks only during silence, or ends a minute after the bursts. The first later burst restores it.

**Test.** `TestAlternatingSlidesAndMotionKeepTheirLiveDelay`. In the tester's script a viewer gets all video and 94% of the audio. Only the first two bursts have gaps.

**Cost.** Without silence, such a source plays late for a minute after its last slide. A stall of that source also restores the delay.
