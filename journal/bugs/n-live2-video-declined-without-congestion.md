# n-live2: a speaker with ample bandwidth stopped seeing the others

**Found by** a tester (a model) of the fixes to live media.

**How it showed.** A speaker whose route grew from 10 to 210 ms each way saw no video for about 40 s. One that lost 15% of its packets at random
saw none for as long as the loss lasted, although resends had repaired it before.

**Cause.** The fix of F12 took any delay above the old route's, and any loss above an eighth, for congestion that video causes.

**Fix.** Delay that the uplink shows too does not count. The delay and loss that remain while video is declined become a baseline, and only the
excess counts. The baseline falls again with the measurements.

**Test.** `TestSpeakerKeepsVideoOnAnUncongestedDownlink` played no frame without the fix. `TestDownlinkDiscountsDelayAndLossThatPersistWithoutVideo`
covers congestion on top of a baseline, and after it.

**Cost.** Heavy random loss, or a longer route in the downlink alone, still pauses video once to measure the baseline. Loss that varies can repeat that.
