# n-record1: three stalls make a speaker's audio late for good

**Found by** a tester (a model) who checked a record of requests against the promises.

**How it showed.** After three pauses of 0.5 s of the speaker's program, all later audio played at 962 ms, and the export had it 506 ms
late.

**Cause.** The fix for D5 took any three pauses for a bursty encoder, and added a delay that shrinks only in silence. A second stall
within a backlog also stepped the capture clock, and the rest of that backlog became delay.

**Fix.** Bursts never raise the delay of a publisher whose audio has once arrived steadily for 180 ms. Its clock steps only as in B27.
Shrinking the delay during sound was rejected, since the export drops audio that overlaps.

**Test.** `TestRepeatedStallsOfARealTimePublisherKeepTheCaptureTimes`, `TestStallWithinABacklogKeepsTheCaptureTimes`. An older test
requires the delay after 2 s of steady audio, and now fails: see n-live5. The tester's script: 0 of 1,500 frames late, and the
export within 18 ms.

**Cost.** A file that starts at a normal frame rate and falls to one frame a second loses live audio, with a warning. Its recording is
whole. A publisher that stalls three times before its first steady 180 ms still gets the delay.
