# n-input11: a whole export exited with 3 after a WHIP encoder was killed

**Found by** the case `replay_build_fails_in_partition`, whose setup failed. It is a regression of [the wait for an encoder's backlog](complete-before-encoder-backlog.md).

**Symptom.** ffmpeg was killed 1.5 s before the end. The export exited with 3 at 4, 8 and 14 s after the end, and with 0 at 34 s.

**Cause.** A killed encoder sends no DELETE, so its session lasted until the ICE timeout. Its silence is that of a paused encoder, which can still deliver on-air media.

**Fix.** The missing fact is whether the encoder's socket exists. The gateway tries to bind the address of the selected candidate pair. If an address of this machine had a socket and now has none,
the session ends once no packet has been read for 0.5 s, as that of a closed page does.

**Cost.** One failing `bind` every 0.1 s for each encoder. A local UDP proxy that is restarted ends its encoder's session.

**What remains.** An encoder on another machine, or one on ICE-TCP, still counts as connected until its timeout. The export exits with 3 for that time, as it must for an outage of that machine's link.

**Rejected, not built.** A shorter timeout brings back the false 0 for a paused encoder. ICMP errors would cover other machines, but only Linux reports them on an unconnected socket, where each also fails an unrelated send.
A probe from another port is refused by a running ffmpeg too, whose socket is connected.

**Test.** `TestSessionEndsWhenItsEncoderIsKilledButNotWhenItIsPaused`. Marked: `TestSessionEndsSoonAfterARemoteEncoderIsKilled`.
