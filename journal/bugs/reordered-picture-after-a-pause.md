# A variable-rate file with B-frames exported muted audio

**Found by** a tester (a model) of the clients.

**Symptom.** A file without pictures for 5 s was sent by RTMP. Audio that was muted in that pause was exported, and each later unmute took 5 s.

**Cause.** ffmpeg sends by decoding time, so the first picture after the pause arrived before it. Its presentation time lowered the least delay by 5 s.

**Fix.** A presentation offset of over 0.5 s and over 17 frame intervals bounds no capture time.

**Cost.** None known. A pause of under 0.6 s still has that effect, by its own length.

**Test.** `TestReorderedPictureFromAfterAPauseDatesNoAudio`.

Ordinary reordering is [n-input9](n-input9-reordering-and-forgotten-backlog.md).
