# The pictures of a backlog that drained slowly were recorded after their sound

**Found by** a tester (a model) of the encoders' fixes. It is older than those.

**Symptom.** An encoder stalled for 3.5 s, and sent its backlog at twice real time. 5 s of exported pictures were up to 2.9 s late by WHIP, and 1.7 s by RTMP.

**Cause.** The video's clock took that for a stop and stepped, while the audio kept its true times. A picture took the audio's clock only as far as the pacer delayed it.

**Fix.** While late audio arrives, a picture takes its clock without that limit. The tester's cases have no skew now.

**Cost.** Attendees get the picture back with the sound, about 2 s later than before in that case. By WHIP the fix needs sender reports.

**Test.** `TestPicturesOfABacklogThatDrainsSlowlyAreRecordedWithTheirSound`.
