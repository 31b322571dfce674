# n-dating5: a file whose audio starts after its video had no lip sync at first

**Found by** a tester (a model) of the timing fixes.

**Symptom.** With audio from second 5, the picture was 4.9 s behind the first sound, and 20 s were exported as 15 s.

**Cause.** ffmpeg sends the video before the first audio at once. That audio cancelled the backdating of the first burst, and the delay then followed the audio alone.

**Fix.** The hold of the first burst lasts 50 ms past the first audio. If the video's lead exceeds the audio's by 0.4 s or more, the video is backdated by the difference.

**Test.** `TestVideoBeforeALateAudioTrackKeepsItsDurationAndLipSync`. With offsets of 1 s and 5 s, the export has every frame, and lip sync within 14 ms.

**Cost.** A session that starts with a burst of video starts about 50 ms later. Attendees get the backdated video at once.
What cannot be backdated, because of an earlier publisher or the program's start, delays both tracks and shrinks during silence.
