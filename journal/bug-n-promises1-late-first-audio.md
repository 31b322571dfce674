# n-promises1: three audio frames were played late just after a start (open)

**Found by** `TestPromisesHoldUnderFaultsAtALargerCap`, in one run on a loaded machine, which may have lacked the fix of n-steady2.

**Symptom.** In the first 0.8 s, two attendees played chunk 4 at an age of 624 ms, and one played chunk 11 at 540.2 ms.

**Likely cause, not confirmed.** A thread was descheduled between playout's last clock reading and the player's. That makes one
frame late and skips its successors, as in the log, whereas an attendee's wrong offset would make the successors late too. The test
starts 236 attendees in one process at that time. Against this, its stall monitor measured at most 41 ms. Chunk 11 may instead be a
clock error: a speaker may date a chunk 20 ms late, and playout reserves only 10 ms beyond the attendee's own error bound.

**Tried.** 760 simulated starts paused the speaker, one server or all servers for 45 to 1300 ms, beginning in the speaker's first
260 ms. None dated audio more than 3 ms late. Pauses of attendees and of starting servers were not simulated.
Six real starts of the same workload, five with `GOMAXPROCS` of 2 to 4 and stalls of up to 135 ms, did not reproduce it: the oldest
frame was played at 530.3 ms, and at most 1.1 ms passed between the two readings.

**No fix.** Another clock reading after `SkipChunks` would narrow the window but not close it, and a skip would no longer
always precede a frame. Only a check in the player covers the call itself.

**Test.** `TestStallAfterTheDeadlineCheckPlaysNoLateAudio`, marked as expected to fail, injects such a stall on a virtual clock.
