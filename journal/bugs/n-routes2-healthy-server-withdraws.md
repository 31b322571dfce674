# n-routes2: a healthy server withdrew when the uplinks of both siblings queued

**Found by** a tester (a model) of the failover and clock fixes.

**How it showed.** In a single region, two servers had an uplink queue of 300 ms. The third answered 503 `congested`, and its attendees moved to a
congested server and lost the main video.

**Cause.** The fix of n-core2 took delayed heartbeats from two servers as proof of a queue in the receiver's downlink.

**Fix.** A heartbeat between siblings names the siblings whose heartbeats reach the sender late while another server's are prompt. The queue is in
their uplinks, so their heartbeats count as no evidence of the receiver's downlink. The bits use a byte that was always 0 between siblings.

**Test.** `TestServerStaysReadyIfTheUplinksOfBothSiblingsAreCongested`. `TestTwoServersWithCongestedDownlinksLoseTheirReadiness` guards the true verdict.

**Cost.** In a single region of three servers, a congested downlink is not detected while a sibling's uplink is congested too.

**Deep queues.** Behind two queues of 700 ms, one of those servers withdrew for its loss, although the other lost as much: that one's report lagged behind its
queue, and was averaged with the healthy server's. Now each of two siblings must lose much less, and one whose heartbeats queue does not count.
`TestAllServersStayReadyIfTwoUplinksHaveDeepQueues` shows it.

**A shared queue.** Two siblings behind one queue toward the third server look like its downlink, and heartbeats cannot tell the two apart. Speakers can:
audio that arrives within 80 ms of its capture has passed no such queue. In a deployment of one region, a server now stays ready while that holds for every publishing speaker
(`TestServerWithPromptMediaStaysReadyIfItsSiblingsShareAQueueTowardIt`). If a speaker's media comes only through the siblings it is late, and the server withdraws as before
(`TestServerWithdrawsIfItsMediaPassesASharedQueue`). So it does without such evidence, as with a distant speaker or none, since staying cost 99% of the audio in n-core2.

**Test of the remainder.** `TestServerWithoutSpeakersStaysReadyIfItsSiblingsShareAQueueTowardIt` is expected to fail.

**What was tried for the remainder.** A prototype kept the server of a single region ready until some speaker's audio had reached it promptly. It passed that test, but servers with a really congested
downlink then stayed ready too: `TestServerWithACongestedDownlinkLosesItsReadiness`, `TestTwoServersWithCongestedDownlinksLoseTheirReadiness` and `TestServerWithdrawsIfItsMediaPassesASharedQueue` failed.
