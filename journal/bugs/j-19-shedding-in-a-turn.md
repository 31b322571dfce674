# J-19: another speaker in the programme when shedding starts in a turn

**Found by** a review (by a model) of the journal.

**Run.** In the simulated cluster, the pinned speaker's uplink fell to 800 kbit/s 5 s into the turn, and the export preceded the resend. On three seeds the programme had no other speaker:
the last main frame stood for 0.7 to 0.8 s, and the thumbnail followed. It was not run on real processes.

**Verdict.** [Announced shedding](../decisions/announced-shedding.md) had fixed it.

**Test.** `TestProgrammeKeepsTheSpeakerWhenSheddingStartsInTheirTurn`.
