# n-late3: an attendee on a mobile link had no picture for 8 s

**Found by** the campaign: seed 1502668, one of two failures of seeds 1502000 to 1503999.

**How it showed.** At 23.3 s, 7 s after the last fault, the attendee lowered its own level from full to audio. It rose again at 31.3 s. Its audio continued.

**Cause.** The link loses 0.5% of its packets, in bursts. A trace shows 10 of 24 packets lost in 308 ms, without a queue. That is over the 40% that
identify a policer, so the attendee took the 28 kB/s that had arrived as its capacity, just under the picture's rate. It had no neighbor with which to
probe the link, and waited for the whole `linkHold`.

**Fix.** Loss without a queue is an overload only once it consists of five separate gaps. A policer causes a gap every few packets.

**Test.** `TestDownlinkDistinguishesLossBurstsFromAPolicer` fails without the fix. The seed, in `TestMobileAttendeeKeepsThePictureAfterTheLastFault`,
had already stopped failing through a change of packet timing.

**Cost.** At a low packet rate, a policer can be recognized one or two windows of 150 ms later.
