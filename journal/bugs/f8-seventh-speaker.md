# F8: nobody heard a seventh speaker

**Found by** a tester (a model) of the live path.

**How it showed.** Six microphones on stage carried noise at -50 dBov. A pinned seventh speaker talked at -20 dBov, and an attendee played 0 of 400
frames.

**Cause.** The six streams with voice were admitted in the order of their arrival, and noise never gave its slot up.

**Fix.** A stream replaces the quietest forwarded one if its recent peak is over 6 dB louder. The active speaker, which a pin sets, outranks all.

**Test.** `TestSeventhSpeakerDisplacesAQuieterStream` and `TestPinnedSpeakerIsHeardBesideSixLouderOnes`. On real processes the attendee plays 400 of
400 frames.

**Cost.** Seven streams can be forwarded for one frame. The reports can count the gap of a replaced stream as lost audio.
