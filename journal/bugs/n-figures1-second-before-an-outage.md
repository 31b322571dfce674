# n-figures1: the last second before a region's outage counted as a whole second of picture

**Found by** `TestConsoleAgreesWithTheCheckerUnderFaults/region_without_servers`, in CI.

**Symptom.** After all servers of a region were down for 8 s, the console had 0.6531 of the picture on time, and the checker 0.6417. The tolerance is 0.01.

**Cause.** A restarted server has not seen the second in which the outage began, so it multiplies the frames that an attendee reports by the frame interval.
It knows that interval only after two consecutive main frames. A report that came earlier counted 3 frames as 1,000 ms, and so did one that came before a speaker was selected.
The mistake is older than the failure: before 67ba104e the console had 0.6500, just within the tolerance. That commit changed when attendees return, and each further
early report adds 0.003.

**Fix.** The attendee's cursor keeps such a second until the interval is known, and a later report counts it. A played picture proves that one was owed. The console now has 0.6439.

**Test.** `TestSecondBeforeAnOutageCountsByItsFramesWheneverItIsReported`: 2,000 ms before, 1,100 ms now. The test that failed is unchanged.

**Cost.** That one second is not counted if the attendee leaves the cell before main video returns.

**Not fixed.** For an attendee that played the thumbnail or the middle quality, that second still counts as whole: the meter has no frame interval for those. It is under 1 s for each outage.
