# n-camera2: a frozen camera was repeated on air, also from backstage

**Found by** the measurement of [a whole event](../measurements/whole-event.md). [The analysis](frozen-camera.md) has the figures.

**Symptom.** On a busy computer the camera froze at a join. The page looked normal, and repeated that picture on air and in the export.

**Causes.** Chromium stops a device's frames while two are open. The worker kept one, and transferring the track's stream could leak the other.
Separately, the worker dated every picture when it encoded it, and repeated the last one of any source without a limit.

**Fix.**

- The main thread reads the track, and transfers one frame for each request of the worker (`picture_server.js`). No stream is transferred, and none is cancelled during a read.
- A camera's frame is closed as soon as the encoders have it, so it cannot be repeated. Only a screen and the name card are, since they show their last picture until they change.
- After 3 s without a picture the name card takes the camera's place and the page warns. The camera returns with its next picture. The agent's page warns while the browser reports the track as muted.
- Firefox cannot read a track, and its video element has no frame counter (`mozPresentedFrames`, `mozPaintedFrames` and `totalVideoFrames` stay 0, and `currentTime` runs on).
  A frame callback or a change in a sample of the pixels shows a new frame there.
- A picture is dated by its own timestamp plus the least delay of the last 64. For 500 ms after a stall, a repetition carries the span since that stall began.

**Cost.** Video waits for the main thread, so the camera pauses while a dialog of the page is open. In a hidden Firefox tab, a virtual camera with a constant picture can count as stopped.
No hardware camera was tried.

**Tests.** `TestCameraKeepsMovingOverSeveralJoinsWhileOneOfItsFramesIsOpen`, `TestStoppedCameraIsNotRepeatedAndIsNamedToItsSpeaker` and `TestFirefoxNamesAStoppedCamera`.
A viewer's count of distinct frames does not show a freeze, because the encoder refines a repeated picture. The first test counts them in the export.
