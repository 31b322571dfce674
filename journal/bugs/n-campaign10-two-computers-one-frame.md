# n-campaign10: The checker took two computers' captures for one frame

**Symptom.** Campaign seed 5003095 reported `wrong_chunk`: three frames were in a provisional stream and in another epoch.

**Cause.** A speaker's program was cut off and wrote ahead, while a second program with the same token published from another computer.
The synthetic cameras number frames by time, so both captured "frame 149". Neither program can know of the other's frames, and real
cameras would have different pictures. The recording is right to keep both.

**First attempt.** 9fa8d6c made a repeat from another computer a violation only in the programme. It was reverted, since the checker accepts more only on a real measurement.

**Measurement.** Two agents with one token ran in separate network namespaces, with their own spools and numbered frames. One was cut off, published 41 audio frames and was killed, while the other was live.
After its resend the export exited with 0. `ann.mkv` and the programme had 40 frames of the first, and `ann-overlap-1.mkv` had the other's 39 of that time. That is what the manual promises for overlaps,
and the earlier rule could pass only by the loss of one computer's media.

**Fix.** 9fa8d6c applies again: the checker knows each stream's computer. A repeat from the same computer is still a violation, and so is any repeat in the programme.

**Test.** `TestTwoComputersOfOneSpeakerRecordEachFrameOnce`, `TestAnotherComputerExcusesADuplicateOnlyOutsideTheProgramme`.
