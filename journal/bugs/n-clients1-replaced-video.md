# n-clients1: the picture froze after a publisher without video replaced one with it

**Found by** a model, as a lead. It was then reproduced on simulated servers.

**How it showed.** Every server still showed that speaker 4 s after the replacement, although another speaker had video.

**Cause.** A speaker's video ends at once only if no source is connected. After a replacement one is, so the old video stayed selectable
for 15 s, like a still screen.

**Fix.** A new source leaves the previous one's video 2 s. Its first frame restores the usual timeout.

**Test.** `TestPictureEndsWhenAPublisherWithoutVideoReplacesOneWithIt`.

**Cost.** If the new encoder takes over 2 s for its first picture, attendees see another speaker meanwhile.
