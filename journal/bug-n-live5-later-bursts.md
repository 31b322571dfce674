# n-live5: bursts that begin after steady audio lose most live media (open)

**Found by** a tester (a model) of the fixes to live media.

**How it showed.** A publisher sent steadily, and then in bursts of 1 s. An attendee got 25 to 29% of the audio and 6 to 19% of the video.

**Cause.** Since the fix of n-record1, bursts never raise the delay of a publisher that has been steady, so their older frames miss the deadline.

**What was tried.** Three bursts of 250 ms in a row from a publisher of one video layer raised the delay. An attendee then got all 2,000 audio packets
of a file that falls to one frame a second. But the delay is part of the capture times, so it broke the recording's timeline and lip sync (n-media1).
That is worse than missed live media, so the change was reverted. A fix needs a live delay that the recording does not use, and that applies to queued video too.

**Test.** `TestBurstsThatBeginLaterAreDelayedFromTheThird` is marked as expected to fail.
`TestBurstsThatBeginLaterArePublishedWholeWithAWarning` checks that every frame is published, with a warning from the third burst on.
