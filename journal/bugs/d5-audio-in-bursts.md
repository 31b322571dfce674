# D5: a file of one frame a second loses half of its audio

**Found by** a tester (a model) of the previous round.

**How it showed.** Half of the audio was lost, with no warning.

**Cause.** ffmpeg sends a second of audio at once. Its first half missed the deadline, and the first burst overlapped in the export.

**Fix.** The gateway holds such media, publishes it evenly, and warns. `encoders.md` has the options. This caused n-record1 and
n-record2.

**Test.** `TestAudioInBurstsIsWholeAndReported`, `TestBurstsArePublishedEvenlyInSyncAndWithAWarning`. The case: 770 of 800 packets
live, with the warning.

**Cost.** That speaker is heard later by the length of a burst.
