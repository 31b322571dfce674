# n-delivery6: a narrow backbone link with a short queue lost audio to undecodable video

**Found by** a tester (a model) of live delivery.

**Symptom.** A link of 1,200 kbit/s with a queue of 50 ms was offered 2,600 kbit/s. The region behind it played 11 to 20 points less audio than the speaker's, and nearly no video.

**Cause.** Only unshown video yielded to loss. The other classes needed a queue of 80 ms or more, which this link cannot have.

**Fix.** Loss above 10% beside a standing queue of 15 ms or more counts as an overflow. It limits parity and resends, and then the shown main video. Random loss on
a wide link has no such queue. The rule is off while the queue reaches 200 ms: without that condition, the first overflow of a long queue cost a link with room half of its picture.
In two runs of the tester's case the link is offered 1,110 to 1,220 kbit/s, and the region plays 1.6 points less audio than the speaker's.

**Open.** Of 18 simulated links (1 to 1.6 Mbit/s, queues of 30 to 150 ms), eight now have 99% of the audio and 90% of the thumbnails, and none had before. The others have queues
of 30 or 50 ms, and 72% to 90% of the thumbnails (before: 44% to 81%). Two of them have under 99% of the audio, and one of those, with 96.7%, had over 99% before.
A queue under 15 ms is not recognized. Reacting to loss alone would take the picture from wide links with random loss.

**Test.** `TestNarrowLinkWithAShortQueueKeepsAudioAndThumbnails`. `TestNarrowLinkWithAQueueOfAFewPacketsKeepsAudioAndThumbnails` is marked as expected to fail.

**Cost.** A link with over 10% of random loss and another program's standing queue loses its main video.
