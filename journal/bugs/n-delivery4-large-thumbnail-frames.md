# n-delivery4: the key frames of an encoder with one layer gave no reduced picture, and displaced the main video

**Finder.** A tester (a model), on live delivery.

**Symptom.** ffmpeg sent a text slide at 1,140 kbit/s with key frames of 78 kB. Narrow downlinks played few pictures or none, and an uplink of twice the video's rate lost 65% of the main frames.

**Cause.** The thumbnail is a copy of each key frame that its rate limit admits, here 17 of 25.

- Its age limit assumed a link of 1.8 Mbit/s. Behind a deep queue it was also sent at twice the paced rate, which assumes that the queue holds a key frame.
- The speaker sent the copy first, and the main key frame passed `maxQueueAge` behind it.

**Fix.** A thumbnail frame of over 24 chunks extends its own stream's age limits by 20 ms per chunk, up to the existing 1.4 s. The store's common grace is unchanged, since it also
suspends the judgment of suppliers. Such frames are not sent at twice the rate.
A live delay of 1.2 s for the copy gave the table's last two rows. It was undone, because it reordered the main picture (n-picture1), so expect their earlier values.

| Frames in 50 s, real processes | Before | After |
| --- | --- | --- |
| Pictures of 17 at 600, 1,000 and 1,300 kbit/s, UDP | 0, 7, 17 | 15, 16, 17; under heavy processor load 8, 14, 15 |
| The same on TCP | 0, 0, 14 and 0, 2, 1 | 0, 2, 11 and 1, 11, 3 |
| Main frames of 1,500, uplink of 2,500 kbit/s | 529 | 1,500 |
| The same at 2,000 kbit/s | 517 | 976 (758 with a delay of 0.9 s) |

**Tests.** `TestLargeThumbnailKeyFramesPassANarrowDownlink` fails without the fix.

**Cost.** Such a thumbnail plays up to 2.2 s after its capture.

**Still open.**

- The copy displaces the main key frame on the uplink: `TestThumbnailCopyDoesNotDisplaceTheMainKeyFrame` is marked as expected to fail at 2 Mbit/s.
- An uplink with room for the main video, but not for its copy too, loses main video: `TestMainVideoPrecedesAThumbnailCopyForWhichTheUplinkHasNoCapacity` is marked as expected to fail.
  Dropping the copy would take the picture from everybody at reduced quality. Sending the payload once needs a new message.
- On TCP, the audio outages of n-delivery9 occur in every run, and the picture does not improve reliably. Pacing the thumbnail there too gave 1, 0 and 15 pictures, and was not kept.

**Later.** [A speaker says when it sheds](../decisions/announced-shedding.md) supersedes the status above.
