# A browser speaker's camera froze at the join

In [a whole event](../measurements/whole-event.md), a guest's camera stayed on the frame of the join. The page repeats a still picture every
200 ms, so that frame, captured backstage, went on air 11 s later and is in the export.

## Cause

Chromium 156 on Linux lets `MediaStreamTrackProcessor` have two open frames of one device, and drops new ones at that limit (`AnalyzeNewFrameLocked` in
`frame_queue_underlying_source.cc`; a reader that closed nothing got 2 frames in 30 of 30 trials). The worker kept the latest frame until the next arrived.
With one more frame open anywhere, none arrived. Most tests use a canvas as the camera, which has no limit.

A join can leak that other frame: after 6 of 17 joins on a loaded machine only one more could be opened, and two again after a garbage collection of the main thread.
Probably a frame that arrives during the stream's transfer is cloned for the worker and never closed.

The fix is in [n-camera2](n-camera2-frozen-camera.md).

## A first attempt, which was not merged

The worker copied each frame and closed the original at once, and cancelled the stream only between two reads. That took 15 freezes in 40 joins of one page to 0.
Its test failed 4 of 30 runs at a load average of about 200, for an unknown reason, and two leaks before one garbage collection still stopped the camera.

## Wrong guesses and rejected options

- An aborted `pipeTo` and a closed encoder leaked nothing in 4 trials each. Outside the product, blocking either thread during the transfer leaked nothing either.
- Copying only a picture that has been still for a while avoids the cost, but would leave a few frames a second while another frame is open.

The fix that is in the code is in [n-camera2](n-camera2-frozen-camera.md).
