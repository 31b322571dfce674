# S12 and O9: a step of a page's wall clock withheld a talk, or exported backstage media

**Found by** a tester (a model) of the clients.

**Symptom.** After a correction of +60 s before Join, the export withheld the whole talk. After +5 s while offline and a closed tab, it had 4.7 s of backstage sound, with exit status 0.

**Cause.** A page's monotonic clock omits a suspend, so the driver adds any sudden advance of the wall clock to it. A step looks the same. The epoch went on
with a clock that had jumped, and its readings before and after contradicted each other. With no reading after it, the jump was taken as true.

**Fix.** The page cannot tell the two apart, so it records that the time is unknown. `Speaker.HandleClockStep` ends the epoch, forgets the servers' clock offsets, and
links the next epoch by order alone. A connected page gets a reading of the new epoch at once. Without a server it is an offline epoch, and what cannot be ordered
against a command is withheld and named.

**Rejected.** Not adding the advance moves the error to real suspends. Starting the next generation at once, as for an encoder's restart, would let a laptop that wakes
take the speaker's ID from the computer on which they have joined since.

**Cost.** At a step the page reconnects and sends a key frame, and drops the frames that were in its encoders.

**Tests.** `TestStepsOfASpeakersClockWithholdNothing`, `TestClockStepEndsTheEpochWithoutAnExactLink` and `TestClockStepDoesNotTakeTheIDBackFromALaterProgram`.

**A step of over 30 s while joined** counted as a sleep, so the page asked for a new Join. It still stops at once. Then it compares `performance.now` with the clock of its server, or with the agent's clock since boot,
both of which run during a sleep, and joins again with its screen share if under 30 s have passed. Without an answer in 3 s it stays out. The step costs one request and a new session.
`TestSpeakerPageStaysJoinedWhenItsClockIsSetForward`. Two tests imitated passing time by `Date.now` alone, which is now a step; they also advance the agent's clock or `performance.now`.
