# n-late1: a second failover cost one attendee on TCP over 1 s of audio

**Found by** `TestSecondFailoverKeepsTheAudioOfAThirdOnTCP`, once the fix of n-promises1 had moved capture times by a few milliseconds.

**How it showed.** While two speakers talked, one of 43 attendees on TCP lost 0.6 s of each, and had 88% of its audio on time. Most lost nothing.

**Cause.** The backup gets its income every 100 ms, and spent each within milliseconds. It forgot a refused lease, and all three
demands of that attendee arrived just after the budget had run out.

**Fix.** The cell queues such refusals for 0.6 s, and sends their missing audio first when it has budget again. The worst attendee of 24 seeds then has 93%.
A higher priority for the retry was tried first. It gave 90%, since most clients soon had that priority.

**Test.** The same test, which has 99% with the fix.

**Cost.** The other clients wait longer: the worst attendee lost up to 2.2 points on four seeds, and gained on five.
