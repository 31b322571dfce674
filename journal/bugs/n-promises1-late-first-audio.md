# n-promises1: single audio frames were played late on an overloaded machine

**Found by** `TestPromisesHoldUnderFaultsAtALargerCap`: in its first 0.8 s, two attendees played chunk 4 at an age of 624 ms, and one played chunk 11 at 540.2 ms.

**Causes.** That run's log cannot tell which of these three it met.

1. Behind a queue, a speaker could date audio 20 ms late and each of three hops 5 ms more, while attendees reserve 10 ms for all of them. The simulator shows 17 ms.
2. Playout reported a gap to the player after its deadline check. A player that allocates there can wait for the garbage collector.
3. The kernel can preempt the thread between the last clock reading and the player's call.

**Fix.** A queue may add 2 ms at each hop, and at the speaker unless the calendars agree with the later time (n-routes1). A gap is a field of the next frame, so no player code runs between the deadline check and the handover (n-flaky3).

**Test.** `TestUplinkQueueDatesAudioWithinThePlayoutReserve`, `TestStallAfterTheDeadlineCheckPlaysNoLateAudio`.

**Cost.** An uncertain offset dates a speaker up to 18 ms earlier.

**The third cause has no fix.** Some instruction follows the last clock reading. A run that is suspended there and one that is not have read
the same values, so both hand the frame over. At a load average of 200 on 32 cores, 1 of 834,129 frames was late: 506 ms old at the reading, and handed
over 37 ms later. None was over 513 ms old at its reading.
The manual states this as a condition. `TestPreemptionAfterAnyClockReadingPlaysAtMostOneLateFrame` shows that later frames are skipped.
