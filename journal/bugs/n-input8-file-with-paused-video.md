# n-input8: a file whose video pauses lost scenes and lip sync

**Found by** the script of a tester (a model) of the clients, after the fix of the last picture before a pause.

**Symptom.** ffmpeg 9 sent a file with scenes of 1 s and pauses of 3 s, with `-re`. The programme lacked scenes and the export exited with 0, also with `source=file`. Pictures were recorded 3 s after their sound,
slides up to 7 s from it, and the audio got a gap of 3 s.

**Cause.** ffmpeg waits only for pictures. With `-max_interleave_delta 50000` it sends the audio of a pause at once, and then nothing. It sends the second of a file's slides with the first.

| Mistake | Fix |
| --- | --- |
| Each track has its own capture clock, and only that of the leading track fell. The pacer added the audio's delay to both. | Where the sender reports, or the shared timestamps of RTMP and SRT, show the clocks 150 ms or more apart, a picture takes the audio's. |
| A step of the audio's clock left the delay that bursts had needed, although the step had used it up. | A step reduces the delay. |
| The programme took scenes of under 1 s between gaps for lost main video, and showed the thumbnail's key frames instead. | The thumbnail replaces main video only where it has a frame that the main video lacks. |
| Withheld frames from before the start of the speaker's program all have the source timestamp 0. Their stretch had no length, so the export omitted any amount without a report. | That stretch has the duration of its frames. |

On real processes, 15 combinations of protocol, scene length and interleaving were exported. In 13, every picture is within 0.1 s of its sound, and all have every scene.

**Cost.** The longer wait for [a paused queue](n-input4-queue-from-before-the-connection.md) holds such a file longer within a minute of going on air: its first burst is published 4.39 s late in the marked test, and was 2.99 s late before.
Later than that, it was live before this fix too. A picture that arrives ahead of its sound now waits in memory for it.

**What remains.**

- By WHIP without `source=file` and with ffmpeg's default interleaving, a file's second and third slides are recorded up to 4 s early. A picture is postponed only for a declared file, since a jump of a live encoder's timestamps would freeze its video.
- By RTMP with that option, a file of single slides had the second and third up to 2.4 s early, until [its transcoder stopped waiting](first-slides-by-rtmp-wait-for-the-fourth.md). Since then the second was 3.9 s late in 1 of 3 runs, which was not traced.
- By RTMP, a pause that is read before the first frame is published counts as a queue, and the next scene as a stopped clock. Both tracks then get one gap of that length, as in 4 of 16 runs.
  Measuring the standing delay without the lead that a pause has used up changed nothing.
- A burst of audio has the arrivals of [a queue from before the connection](n-input4-queue-from-before-the-connection.md). So a pause's length is withheld and named beside each command.
  Within a minute of going on air, attendees also miss the file up to its second scene, unless it is declared. No fix exists for that: a live encoder whose queue of muted speech drains at once, and whose link then fails for as long, delivers the same packets at the same times.

**Tests.** `TestFileWhoseVideoPausesIsRecordedWholeAndSynchronized`, `TestFileWhoseVideoPausesIsLiveAndSynchronized`, `TestProgrammeHasEveryFrameOfShortScenes` and `TestWithheldFramesFromBeforeTheOriginOfTheirEpochAreNamed`.
Marked: `TestFileWhoseVideoPausesIsLiveJustAfterACommand`.

## Dated early by RTMP and SRT

**Found by** a tester (a model) of the encoders' fixes.

**Symptom.** With pauses of 8 s, 6.6 s of audio that was sent after a mute were exported. After an unmute, 7.9 s were missing with exit status 0.

**Cause.** The last packet of a burst lowered the latest capture time of all frames that were still in the transcoder, as the end of a backlog does. Both ends of their span were then a pause too early.

**Fix.** Audio lowers the latest time of other frames only to the least offset of the pictures. Below that, a frame's latest time is its own arrival, as by WHIP. The tester's cases now withhold and name that audio.
The first version put both bounds in one list, where an early audio packet shielded the frames of a real queue from the pictures after it.

**Cost.** If an encoder sends its video steadily later than its audio, a backlog of its audio keeps a span of that difference.

**Test.** `TestAudioThatIsSentAheadOfAPausedVideoHasASpanUpToItsArrival`.
