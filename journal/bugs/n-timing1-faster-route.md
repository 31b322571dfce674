# n-timing1: capture times stayed wrong after a faster route in one direction

**Found by** a tester (a model) of the fixes to live media.

**How it showed.** One direction of a backbone of 280 ms took 40 ms for 6 s. Long after it had returned, one region played the other's audio
115 ms early, and the other 120 ms late.

**Cause.** The fastest path so far counted as symmetric, and its offset was kept. Also, a chunk that parity restores was dated from the chunk with the
latest capture time, which could be a restored one. Where parity overtakes first copies, that kept a late date after the offset was corrected.

**Fix.** If the calendars agree with the present path's midpoint and not with the kept offset, that path counts as symmetric. Without calendars,
a former route that returns gets the earlier of the two datings. A restored chunk is dated from the last chunk to arrive.

**Test.** `TestCaptureTimesAfterAFasterRouteInOneDirection`.

**Cost.** None with synchronized calendars. With wrong ones, one direction stays early, and the other is late while the asymmetric route lasts:
delays of 400 and 160 ms that become 160 ms both ways give the same timestamps.
