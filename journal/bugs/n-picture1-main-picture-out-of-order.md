# n-picture1: the main picture of an encoder with one layer went backwards

**Finder.** A tester (a model), on the picture's changes. It is a regression of 6fd683e with 90b809a.

**Symptom.** With key frames of 36 kB on an uplink of 1,300 or 1,450 kbit/s, the main track played frame 501 and then key frame 480 again.

**Cause.** The speaker dated the thumbnail copy of a key frame 1.2 s later (n-delivery4). When the main channel switched to the thumbnail (n-delivery2),
`startSpan` took that copy for newer than the main frames that followed its original.

**Fix.** The delay is undone. It also exceeded the age limit of video, and stayed in effect after the congestion had ended.

**Test.** `TestSingleLayerMainChannelPreservesCaptureOrder` fails without the fix, by 600 to 867 ms. On real processes, one run at each of the two rates has no order violation.

**Cost.** The copy displaces a large main key frame again, as n-delivery4 describes. At 1,300 kbit/s, the first 4 s of the turn had no picture.

**Still open.**

- At the switch, the copy can directly follow its original, so one picture is sent twice. `TestThumbnailCopyDoesNotFollowItsOriginalOnTheMainChannel` is marked
  as expected to fail. Rejecting that copy in `startSpan` would delay the switch by a key frame interval, and was not tried.
- `updateShedding` rejects main runs of under 1 s, although this thumbnail is a subset of their frames. At 1,450 kbit/s, the picture falls from 13 to 0.5 frames/s.

**Later.** [A speaker says when it sheds](../decisions/announced-shedding.md) supersedes the status above.
