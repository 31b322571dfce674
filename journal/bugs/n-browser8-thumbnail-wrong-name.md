# n-browser8: a thumbnail had the wrong name for 1.8 s after a switch

**Found by** a tester (a model) of the pages.

**Symptom.** With single-layer encoders, a thumbnail showed the previous speaker under the next one's name.

**Cause.** Such a thumbnail has a frame every 2 s. After an uneven interval, Chromium's video element presented each frame 1,975 ms after its arrival.
The name follows the arrival.

**Fix.** Thumbnails are drawn on a canvas, in the mesh and with WHEP. Keeping a layout box for hidden tiles did not help a WHEP viewer, nor did a playout delay of 0.
In six switches on an overloaded machine, a name now lagged by at most 0.3 s. That remainder is the page's refresh interval.

**Test.** `TestThumbnailOfKeyFramesChangesItsPictureWithItsName`.

**Cost.** A canvas takes more CPU time than a video element, which was not measured for thumbnails. A WHEP page draws them on its main thread.
