# n-office2: two failovers within 6 s cost one attendee 3 s of audio

**Found by** 2 of 34 seeds of `TestSecondFailoverKeepsTheAudioOfAThirdOnTCP`.

**Not reproduced.** That test passes on 40 consecutive seeds from its own. The worst attendee of any had 93.8% of its audio, a loss of about 0.6 s.
So do the seeds 1 to 60, in a later round. No change is known to have fixed it, and no test is marked.
