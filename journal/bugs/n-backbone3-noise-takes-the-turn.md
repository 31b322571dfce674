# n-backbone3: steady noise took the main picture

**Found by** a tester (a model), by reading the code. A test of the layout then showed it.

**How it showed.** A microphone with constant noise at -50 or -35 dBov became the active speaker in the talker's first pause.

**Cause.** Every level from -54 dBov counted as voice, however steady.

**Fix.** A level earns the turn only if it is 8 dB above the quietest of the last one or two seconds, or, from -40 dBov, for 200 ms after such a level.
A loud stream that starts counts as following silence, so a tone still takes the turn when it begins. A talker regains the turn from a steady holder
without a pause.

**Test.** `TestSteadyNoiseTakesNoTurnAndQuietSpeechDoes`, `TestLoudSteadyNoiseTakesNoTurn`, `TestTalkerRegainsTheTurnAfterTheOnsetOfLoudNoise`.

**Cost.** A tone that has lasted for over 2 s takes no turn. Noise can still take it in the 2 s after it starts, when its levels equal those of a tone.
