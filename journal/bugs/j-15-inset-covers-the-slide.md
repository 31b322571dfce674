# J-15: the presenter's camera covered a corner of the slide

**Found by** a tester (a model) of a [whole event](../measurements/whole-event.md).

**Symptom.** The MP4, and so the replay, lacked the bottom right 36th of a shared screen. Attendees had seen all of it.

**Cause.** The camera was drawn over the screen at its full size.

**Fix.** While a camera is shown, the screen shrinks to the rows above it. A taller picture was rejected, since it would change the aspect ratio of the whole meeting.

**Cost.** The screen has 82% of its height in the MP4 during a presentation, and transcoding scales each frame once more. `programme.mkv` is unchanged.

**Test.** `TestPresentersCameraCoversNoPartOfTheSlide` saw 1,136 of the corner's 5,000 pixels before. It passes with ffmpeg 5.1 and the newest.
