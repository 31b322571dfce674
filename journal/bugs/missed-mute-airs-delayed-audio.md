# A mute that the speaker missed aired an encoder's delayed audio

**Found by** a tester (a model) of the clients.

**Symptom.** With an SRT latency of 2 s, the agent was cut off while a producer muted and unmuted it. Attendees then heard 1.6 s of the muted speech. The export was right.

**Cause.** The speaker never learned of the mute. Its server did, but applied it by each chunk's live time, which was after the unmute.

**Fix.** The speaker's server applies its gate by the source time. A new connection's gate starts with the last unmute of its subject.

**Cost.** After a server's restart, audio that was captured before it is not aired if the speaker was ever unmuted. That is at most the encoder's delay.

**Test.** `TestDelayedAudioOfAMuteThatTheSpeakerMissedIsNotAired`, with and without a new session.

**A second tester** (a model) found the same if `move_on_stage` ended the mute: up to 3.8 s were aired. That command now counts as an unmute for a muted subject. `TestDelayedAudioOfAMissedMuteThatAMoveOnStageEndedIsNotAired` shows it.
