# n-delivery6: a narrow backbone link with a short queue lost audio to undecodable video

**Found by** a tester (a model) of live delivery.

**Symptom.** A link of 1,200 kbit/s with a queue of 50 ms was offered 2,600 kbit/s. The region behind it played 11 to 20 points less audio than the speaker's, and nearly no video.

**Cause.** Only unshown video yielded to loss. The other classes needed a queue of 80 ms or more, which this link cannot have.

**The attempt in 3af1362 was undone.** It took loss above 10% beside 15 ms of queueing delay for an overflow, and shed parity, resends and then the shown main video.
The tester's link was then offered 1,110 to 1,220 kbit/s and lost 1.6 points of audio, and eight of 18 simulated links met the test's limits instead of none.

A tester (a model) of that change found that jitter or a longer route looks the same (n-links1). A link without a rate limit, with 12% loss and 30 ms of jitter, lost all main video,
which it otherwise plays whole. The false overflow also kept a speaker on a lossy forwarder (n-links3). Such links are more common between regions than a link of 1 Mbit/s.

**Fix.** Main video stops when three key frames in a row lose much more than the steady traffic, which is lossy too. Random loss does not grow with the rate, and delay plays no part.

**Open.** A queue of 30 ms or less at 1 Mbit/s is shorter than a thumbnail's key frame. Those links deliver 94% to 98% of the audio and 51% to 82% of the thumbnails, and probably need pacing.

**Test.** `TestNarrowLinkWithAShortQueueKeepsAudioAndThumbnails`. `TestNarrowLinkWithAQueueOfAFewPacketsKeepsAudioAndThumbnails` is marked as expected to fail.
