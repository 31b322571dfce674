# n-tests2: an overloaded processor was read as a congested link

**Found by** `TestWholeMeeting`, in 1 of 3 runs at a load average above 150 on 32 cores, and `TestMeetingOfPages`, in 5 of 10 at 58 to 205.

**How it showed.** In a trace on two cores beside two busy loops, an agent's uplink estimate stayed at 12 kB/s for over 90 s, and it got almost nothing from peers.
In a trace of pages, stalls made the downlink count as overloaded, and the level fell from full to audio.

**Cause.** Packets that wait for the processor look like a queue on the link, and the holds grew while the overload lasted. Each packet train was also charged
to the pacer at the lowered rate, which takes about 9 s at 12 kB/s. That backlog stopped all upload, even after the rate had risen.

**Fix.** The pacer's backlog is at most 120 ms. `congestion.Processor` sums the lateness of the attendee's ticks. Delay up to that sum is no congestion, and
the end of an overload reverts the decreases of the rates and of the level. A first version used the governor's `evidenceHold`, which stalls had already
raised; it still took over 50 s. A second let video that overloads the processor itself play for 105 of 240 s, where it had played for 25.

**Tests.** `TestVideoAndSharingReturnAfterAProcessorOverload`, `TestVideoThatOverloadsTheProcessorIsRetriedWithBackoff` and `processor_test.go`. `TestWholeMeeting` has no mark.
Twelve simulated overloads of 70 s with pauses of up to 0.9 s ended in full video and sharing within 5 s. Before, some took over 50 s.

**Cost and limits.** During stalls, a queue must be up to 250 ms longer to count. The last attendee took up to 20 s after an overload of the servers alone, and up to 26 s
after pauses of up to 3 s everywhere. `TestMeetingOfPages` still fails at a load average of about 200, where pages play only 56% to 82% of the audio on time.
