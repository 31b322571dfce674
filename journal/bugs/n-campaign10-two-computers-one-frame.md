# n-campaign10: The checker took two computers' captures for one frame

**Symptom.** Campaign seed 5003095 reported `wrong_chunk`: three frames were in a provisional stream and in another epoch.

**Cause.** A speaker's program was cut off and wrote ahead, while a second program with the same token published from another computer.
The synthetic cameras number frames by time, so both captured "frame 149". Neither program can know of the other's frames, and real
cameras would have different pictures. The recording is right to keep both.

**Open.** 9fa8d6c made a repeat from another computer a violation only in the programme. It is reverted, since the checker accepts more
only on a real measurement, and no run with two real computers exists. `TestTwoComputersOfOneSpeakerRecordEachFrameOnce` is marked.
