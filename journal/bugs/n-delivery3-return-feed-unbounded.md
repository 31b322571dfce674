# n-delivery3: a speaker on a narrow downlink heard nobody among twelve microphones

**Found by** a tester (a model) of live delivery.

**Symptom.** With 12 open microphones, a speaker behind 700 kbit/s heard 0 to 40% of the one who talked.

**Cause.** The forwarder sent every audio stream that was not digital silence. Declining video removed none of the 11.

**Fix.** Each speaker's connection has a `layout.ReturnFeed`: the three loudest streams, and voice up to six. Steady sound counts as 18 dB quieter.
While the speaker declines video, voice is limited to three streams, and a steady stream is sent only if it ranks first.
The attendees' selection could not be reused: it lacks backstage speakers, counts the listener, and does not rank speech below the level of voice.

**Test.** `TestSpeakerWithANarrowDownlinkHearsOneTalkerAmongTwelveMicrophones`. On real processes the speaker hears 97% at 700 kbit/s and 91% at 500 kbit/s.
Each retry of the video still costs about 1 s of audio. At 400 kbit/s the simulated downlink also loses about 5% between retries, even with a single stream.

**Cost.** A speaker does not hear a seventh simultaneous voice, or a fourth while declining video. Its player has three tracks.
