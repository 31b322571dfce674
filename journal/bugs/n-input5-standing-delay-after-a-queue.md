# n-input5: a speaker stayed seconds late after a queue

**Found by** a tester (a model) of the encoders' fixes.

**Symptom.** After an encoder connected with 6 s of earlier media, or after congestion of SRT with ffmpeg's default muxing, the speaker stayed 2 to 4 s late until they paused.

**Cause.** No frame was recorded over 2 s before its connection, so the rest of the queue became a delay that no skip could remove. And the pacer kept all delay of a publisher whose audio came in bursts,
although the bursts of a dated publisher are no part of that delay.

**Fix.** A frame is recorded up to a minute before its connection, as far as the previous publisher allows. By WHIP, the gap for a skip grows with the queue that the publisher has shown at its start. A dated publisher's delay is skipped whatever its bursts.

On real processes, the viewer was 0.49 s behind after the RTMP queue and 0.43 s after the WHIP queue (4.4 s before). After the congestion it returned to 0.97 s, from 0.94 s before it.

**Cost.** Attendees miss the queue instead of hearing it late.

**What remains.** After the congestion, the export had 0.34 s of silence inserted, which is one packet of that muxer. A queue that overlaps the previous publisher's media stays as a delay.

**Tests.** `TestBacklogFromBeforeTheConnectionLeavesNoDelay` and `TestBacklogOfAudioInBurstsLeavesNoDelay`.
