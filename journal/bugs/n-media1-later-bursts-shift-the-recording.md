# n-media1: later bursts broke the recording's timeline and lip sync

**Found by** a tester (a model) of the client and report fixes. The fix of n-live5 caused it.

**How it showed.** ffmpeg sent 30 frames a second, and for 20 s one frame in 3 s. The export had gaps of 1 s and 2 s in continuous audio, and the picture led the sound by up to 1.9 s.

**Cause.** The pacer added its raised delay to the capture times, which the export uses. Video that arrived before the audio that raised the delay kept the earlier one.

**Fix.** The fix of n-live5 is reverted: bursts never raise the delay of a publisher that has sent in real time.

**Test.** `TestBurstsThatBeginLaterKeepTheRecordingsTimeline`. In the tester's script, the offset of the export's audio is constant within 1 ms from second 6, and lip sync is within 16 ms.

**Cost.** n-live5 was open again until its second fix. Attendees got 55% of that script's audio live, against 83%.
