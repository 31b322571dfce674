# O9, continued: backstage sound outlasted the 600 ms after a stall

**Found by** the case of O9, which still failed after [its first fix](o9-page-stall-airs-backstage.md).

**What the case measures.** It reads the time from the pitch of a shared tab. With a second, constant tone as a reference, the track that Chromium hands to the page was up to 3.4% off pitch for seconds after a stall,
while its content was current, about 40 ms old. The shift precedes all code of the page. The case takes 3% at second 80 for sound that is 2.6 s old, so it fails whatever the page does, short of withholding nearly all of each turn.

**Symptom.** The same measurement showed a real leak, too short for the case's blocks of 100 ms. With one tone backstage and another on air, and blocks of 10 ms, ten stalls exported 0.14 s of the backstage tone.

**Cause.** The 600 ms were counted in blocks. After a stall the page renders about 30 blocks within 150 ms, while the browser still refills its queue with 1.1 s of older sound.

**Fix.** Only the time between two blocks counts, up to one block's duration. The same measurement then found no backstage tone.

**Cost.** If a stall crosses a command, about 0.35 s more is withheld: the ten turns kept 13.7 s instead of 17.2 s.

**Test.** `TestBurstAfterAStallDoesNotDrainTheQueue`.
