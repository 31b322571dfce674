# O2: media that ffmpeg held back was dated when it left

**Found by** a tester (a model) of the clients. A tester of encoders found the late track.

**Symptom.** An SRT stream that started between key frames put 6 s of backstage sound into the programme. With audio that started 10 s late, 180 backstage pictures did.

**Cause.** One ffmpeg converted both tracks, and output nothing until each had a frame.

**Fix.** Each track has a process of its own, which starts at its first packet. Frames are dated before it, as in O1.

**Cost.** Two processes for a connection, and a queue of up to 64 MiB before them.

**Test.** `TestEitherTrackIsPublishedWithoutTheOtherAndDatedBeforeItsConversion`.
