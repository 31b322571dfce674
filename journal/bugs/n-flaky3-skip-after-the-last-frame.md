# n-flaky3: a skip could follow an epoch's last played frame

**Found by** a model, which compared the checker of `promisetest` with the manual after the fix of n-promises1.

**How it showed.** The manual promised that nothing is reported after an epoch's last played frame, and the checker requires that. The fix had added an exception.

**Cause.** A gap and the next frame were two calls of the player. After a stall in the first, the frame is either played late or
withheld, which leaves the skip without a frame. A server also reported a direct viewer's unpaid frames at once.

**Fix.** The gap is the field `Skip` of the next played frame, so there is one call. The manual has its earlier promise again, and the checker's rules are unchanged.

**Test.** `TestStallAtASkipLeavesNoSkipAsTheLastEvent` and `TestStallAfterTheDeadlineCheckPlaysNoLateAudio`.

**Cost.** None.
