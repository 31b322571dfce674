# D1: ffmpeg cannot read a long answer

**Found by** a tester (a model) of the previous round.

**How it showed.** With one IPv4 and three IPv6 addresses, the documented command failed.

**Cause.** net/http sends a body of over 2,048 bytes in chunks unless its length is set.

**Fix.** The answer has a `Content-Length`, and at most 24 candidates.

**Test.** `TestFFmpegPublishesOnAHostWithManyAddresses`. The case: 3 of 3 runs publish.

**Cost.** None.
