# n-live5: bursts that begin after steady audio lose most live media

**Found by** a tester (a model) of the fixes to live media.

**How it showed.** A publisher sent steadily, and then in bursts of 1 s. An attendee got 25 to 29% of the audio and 6 to 19% of the video.

**Cause.** One time served as a frame's position in the recording and as the start of its playout deadline. A delay for later bursts
therefore broke the recording's timeline and lip sync (n-media1), and was reverted. Without it, a burst's older frames missed the deadline.

**Fix.** A frame has a live delay beside its capture time. The pacer applies it at publication, so it covers queued video too. The chunk header
has it, and servers subtract it from the history's anchors. A publisher of one video layer gets it after three bursts in a row that last 2 s in all.

**Test.** `TestBurstsThatBeginLaterAreDelayedFromTheThird`, which now measures a frame's age from its live time,
`TestLiveDelayFollowsTheBurstsAndLeavesTheCaptureTimes` and `TestLiveDelayKeepsOldFramesLiveAndIsNotInTheExport`. With ffmpeg and 20 s of one frame a second,
viewers get 1,855 of 2,001 audio packets. The export's offset is constant within 1 ms from second 6, and lip sync is within 10 ms.
With one frame in 3 s they get 83% of the audio, against 55%.

**Cost.** Attendees miss the older part of the first two bursts. Those are the same input as two stalls of a real-time encoder, whose audio must not
play late. When the bursts have ended, they miss one burst's length, and from 0.6 s on also the video up to the next key frame. The recording has all of it.
A delayed chunk has up to 8 more bytes, in relay protocol 5.
An encoder that stalls three times in a row for 2 s in all sends the same packets at the same times as a bursty one, so it gets the delay and the warning too.
After four stalls of 1 s, 99 more frames played at 1.45 s, and the rest at 461 ms. Stalls of the speaker's program add no delay.
