# F18: key frames overflow a direct viewer's queue

**Found by** a tester (a model) of the clients.

**How it showed.** At 4 Mbit/s with a queue of 100 ms, 6 of 1,200 frames of a slide were decoded.

**Cause.** Key frames of 90 kB left at 24 Mbit/s, and more was lost than may be resent.

**Fix.** A loss that cannot be repaired lowers that viewer's pace to 6 and then 3 Mbit/s, for 10 minutes. That alone gave 282 frames,
since the first loss also selected thumbnail quality. So reports of loss are ignored for 2 s after each step.

**Test.** `TestKeyFramesArePacedSlowerAfterOneWasLost`. The case: 1,204 frames.

**Cost.** Such a viewer's key frames take 90 to 210 ms longer, and it may lose one every 10 minutes. A link that is too narrow gets
thumbnails a few seconds later.
