# n-tools5: speaker alerts named faults that had not happened

**Found by** a tester (a model) of connectors and reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After Ctrl-C, a speaker "was cut off without leaving" | The monitor had to see the program without media. It samples every 2 s, and the program exits within 0.6 s. | Pings and presence messages say that a program has no source, and every server remembers that. |
| A killed ffmpeg had "key frames are too rare" | The wait for a key frame went on without packets. | It counts up to the last packet. |
| "Encoder was refused" after a valid encoder's normal end | An offer that was refused meanwhile stayed recorded. | A refusal ends with a publisher that has sent packets after it. |

**Tests.** `TestEveryServerTellsLeavingFromBeingCutOff`, `TestASpeakerWhoLeavesBetweenTwoRoundsIsNotReported`,
`TestStoppedEncoderGetsNoKeyFrameWarning`, `TestRefusalOutlastsOnlyAPublisherThatWasSilentSince`.

**Cost.** One more bit in two messages of protocol 3. A stopping program pings for at least 150 ms, and each server of its region
notes those pings itself, so a lost presence message raises no alert (`TestSiblingsLearnOfALeavingSpeakerWithoutThePresenceMessage`).
