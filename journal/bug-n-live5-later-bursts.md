# n-live5: bursts that begin after steady audio lose most live media

**Found by** a tester (a model) of the fixes to live media.

**How it showed.** A publisher sent steadily, and then in bursts of 1 s. An attendee got 25 to 29% of the audio and 6 to 19% of the video.

**Cause.** Since the fix of n-record1, bursts never raised the delay of a publisher that had been steady, so their older frames missed the deadline.
The arrivals of audio alone do not tell such bursts from repeated stalls, whose audio must not play late.

**Fix.** Bursts come from a muxer that waits for its next video frame. So three in a row raise the delay if each lasts 250 ms, no steady audio is
between them, the publisher has exactly one video layer, and the gateway's own timer ran meanwhile. Anything else is a stall, as before.

**Test.** `TestBurstsThatBeginLaterAreDelayedFromTheThird`, `TestStallsOfAPublisherWithVideoKeepTheCaptureTimes`,
`TestWarningLastsAsLongAsTheDelayOfLaterBursts`. With ffmpeg and a file that falls to one frame a second after 8 s, an attendee got all 2,000 audio
packets. On an overloaded machine it got 1,621, against 1,570 without the fix.

**Cost.** The first two bursts can still be late. An encoder of one layer that itself stalls three times in a row is delayed too. The delay lasts
until a pause in the sound, and the speaker is warned for as long.
