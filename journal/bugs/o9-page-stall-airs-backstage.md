# O9: sound that waited through a stall of the page was dated after it

**Found by** a tester (a model) of the clients.

**Symptom.** A page that was paused across Bring on stage exported a shared tab's backstage sound, with exit status 0.

**Cause.** The browser queues a track's sound while the page's process stalls. The worklet dated each block when it got it.

**Fix.** After a gap in the capture times, `encoding.AudioQueue` gives each block the span from the time at which it would have been captured without the gap. That lasts
as long as the gap, and at most 600 ms. Pictures are dated by their own timestamps ([n-camera2](n-camera2-frozen-camera.md)).

**Cost.** If a stall crosses a command, up to 600 ms of sound after it are not played, and the export withholds and names them. Without a command nothing changes.

**The limit.** The first attempt allowed 1.2 s, for the 100 buffers of 10 ms that Chromium can keep. That left only 8.7 s of sound in twelve turns of 2 s.
The queue drains faster than real time: in eleven stalls of 0.6 to 3.5 s, older sound lasted 150 to 350 ms. After that the tab's tone was up to 3% too low for
some seconds, most on an overloaded computer. A constant tone of 3,000 Hz came out between 2,964 and 3,015 Hz, so that is a resampler and not a queue.
The tester's script reads the time from the pitch, and still reports about 2 s of "backstage sound" from the middle of the stalls.
A variant with one tone backstage and another on air finds none, but it finds none without the fix either: the older sound is too short for its blocks of 100 ms.
Firefox's queue was not measured. A second attempt extended one period at each further gap, so on an
overloaded computer it never ended. Each gap now has its own.

**Tests.** `TestSoundAfterAStallCanStemFromItsStart` and `TestRepeatedStallsDoNotAddUp`.
