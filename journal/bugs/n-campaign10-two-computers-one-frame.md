# n-campaign10: The checker took two computers' captures for one frame

**Symptom.** Campaign seed 5003095 reported `wrong_chunk`: three frames were in a provisional stream and in another epoch.

**Cause.** A speaker's program was cut off and wrote ahead, while a second program with the same token published from another computer.
The synthetic cameras number frames by time, so both captured "frame 149". Neither program can know of the other's frames, and real
cameras would have different pictures. The recording is right to keep both.

**Fix.** The checker records each stream's computer. A repeat from the same computer is still a violation in the recording, and one from
another computer is a violation in the programme.
