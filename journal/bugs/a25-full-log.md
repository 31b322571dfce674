# A25: a full log refused mutes and removals

**Found by** a tester (a model) of access and commands.

**Symptom.** After one link had posted 20,000 actions, every command but the end got 400.

**Cause.** All actors and kinds shared one limit.

**Fix.** Beyond it, each person has 200 entries of each kind, from a reserve of 10,000, and 10,000 more for removals. A mute, a move backstage or an
end that changes something is always accepted. That alone was not enough: each command takes time in proportion to the log, on the thread that carries
media, and the flood stalled a server for over 0.3 s. So a person may also give only 1,000 commands of a kind at once, and then two a second.

**Test.** `TestFullLogStillTakesSpeakersOffAirAndOtherProducersCommands` and `TestFloodOfCommandsIsLimitedAndItsLinkCanStillMute`.

**Cost.** Scripts get 429 above the rate. The largest file doubles to 48 MiB.
