# B6: OBS's default rate freezes the picture and the recording

**Found by** a tester (a model) of the previous round.

**How it showed.** At 2,500 kbit/s with a key frame every 250 frames, both froze for 5 s.

**Cause.** The gateway dropped main video above 1,800 kbit/s, before the recording.

**Fix.** It passes all main video on, and warns the speaker and the producer. `encoders.md` has the options.

**Test.** `TestEncoderAboveTheRateIsRecordedWholeAndReported`, `TestExcessRateIsReportedAndLimitsOnlyTheThumbnail`. The case: every
frame, and a longest freeze of 0.2 s.

**Cost.** More attendees get thumbnail quality from such an encoder.
