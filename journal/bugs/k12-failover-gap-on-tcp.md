# K12: Server failures cost attendees on TCP over 1 s of audio

**Found by:** The promise check with `-promises.udp-blocked=35` ([outages.md](../decisions/outages.md)).

**Symptom.** Gaps of 1.3 to 3.1 s in a region of 120. In the simulator, a second failure 5 s after the first cost up to 3.3 s.

**Cause.** A new backup has about 350 kB. It spent them on the seeds' video, on the digests of video that it refused, and on second copies
for leases that it had ended. An ended lease, a seed's too, then ranked below the requests that its end caused.

**Fix.** A client on TCP without video gets only the audio of each manifest; with that, 6 of 8 seeds passed instead of 2. Where the floor pays
for all such audio, seeds of video yield to it, and a backup keeps 500 ms of it. New audio leases of those clients and of seeds have the
priority of running ones, and in a shortage a backfill omits what was sent. The test passes on its own seed and on 20 that were not used
for tuning. The check on real processes was not repeated.

**Test.** `TestSecondFailoverKeepsTheAudioOfAThirdOnTCP`.

**Cost.** After such a second failure, the whole region can lose about 2 s of video.
