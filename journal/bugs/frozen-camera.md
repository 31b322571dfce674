# A browser speaker's camera froze at the join

In [a whole event](../measurements/whole-event.md), a guest's camera stayed on the frame of the join. The page repeats a still picture every
200 ms, so that frame, captured backstage, went on air 11 s later and is in the export.

## Cause

Chromium 156 on Linux lets `MediaStreamTrackProcessor` have two open frames of one device, and drops new ones at that limit (`AnalyzeNewFrameLocked` in
`frame_queue_underlying_source.cc`; a reader that closed nothing got 2 frames in 30 of 30 trials). The worker kept the latest frame until the next arrived.
With one more frame open anywhere, none arrived. Most tests use a canvas as the camera, which has no limit.

A join can leak that other frame: after 6 of 17 joins on a loaded machine only one more could be opened, and two again after a garbage collection of the main thread.
Probably a frame that arrives during the stream's transfer is cloned for the worker and never closed.

## Proposed fix

**Neither this change nor its test is in the code.** The test failed 4 of 30 runs at a load average of about 200, three of them without video, for an unknown reason.

The worker copies each frame and closes the original at once, so neither it nor its encoders hold a capture buffer. It cancels the stream only between two reads.

| Build | Joins with at most one frame in 0.7 s, of 40 in one page (one run each, fake device, loaded machine) |
| --- | --- |
| Before | 15 |
| After | 0 |

The two changes were not measured apart, nor was the copy's CPU time (41 MB/s at 720p30). No hardware camera was tried.
`TestCameraKeepsMovingWhileAnotherOfItsFramesIsOpen` fails without the fix.

## Wrong guesses and rejected options

- An aborted `pipeTo` and a closed encoder leaked nothing in 4 trials each. Outside the product, blocking either thread during the transfer leaked nothing either.
- Copying only a picture that has been still for a while avoids the cost, but would leave a few frames a second while another frame is open.

## Open

Two leaks before one garbage collection, as from two joins in one page, still stop the camera. The test's first version opened its frame before the join, and had no
video in 2 of 18 runs. It now collects garbage after the join and then opens the frame. Reading on the main thread and transferring each frame should remove the leak, but makes capture wait for that thread. It was not tried.

A camera that stops delivering is still repeated without a limit.
