# n-caption2: a muted speaker's caption waited in a paused server until the unmute

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** The caption got 200, and attendees and the export had the muted words.

**Cause.** Without `start_time` a caption is dated by its arrival, and the server read its clock after the pause.

**Fix.** After a pause of 1 s or more the server refuses captions with 503, as it does votes. After a shorter one it refuses such a caption only if the speaker or the meeting
went on air within the time that the request can have waited. Removals are always taken.

**Cost.** For a second after such a pause, a sender must repeat its captions. The captioner's page does. Delays under 300 ms, and those in the network, are not seen; `start_time` covers them.

**Test.** `TestCaptionThatWaitedInAPausedServerAcrossAnUnmuteIsRefused`, with pauses of 0.6 and 1.5 s.

## The unmute in the pause's first millisecond

**Found by** that test, which once got 200 after the pause of 0.6 s in CI. It repeated in 1 of 84 runs with six at once on four cores.

**Cause.** A command's time, the caption's start and the waiting time were each truncated to milliseconds before they were compared. In the failed run the caption started 707 ms after the unmute
and had waited up to 707.7 ms, which counted as 707. So an unmute up to 2 ms after the pause's start looked earlier than it.

**Fix.** The waiting time is exact, and the command counts as late as the end of its millisecond.

**Two more ways,** found by reading. A second pause, while the request waited for the missed commands, replaced the start of the first; the request now keeps that.
And the cache of "is resuming" dated its value by the end of the reading, so a pause during one left "no" valid for 100 ms after it, for captions, pages and replays. It now uses the start.

**Cost.** None.

**Test.** `TestQueuedCaptionIsRefusedIfTheUnmuteCanHaveFollowedIt` and `TestCachedResultFromBeforeAPauseIsNotReturnedAfterIt`, on simulated time. The mark of the first test is removed.
