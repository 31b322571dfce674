# C1: a muted speaker lowered the audio figure

**Found by** a tester (a model) of the previous round.

**Symptom.** Audio on time was 69% to 79% on a perfect network.

**Cause.** A jump in a stream's counters counted as loss.

**Fix.** Since 3e9d211 the cell counts what was owed. See [console-figures.md](../decisions/console-figures.md).

**Test.** `TestMutedSpeakerIsNoMiss`, `TestFFmpegSpeakersWhoTakeTurnsHaveAllAudioOnTime` and
`TestConsoleAgreesWithTheCheckerUnderFaults`.

**Cost.** About 12 bytes a second from each attendee.
