# U6: Attendees waited for audio while servers sent video

**Found by:** `bench workloads`, in the simulator, seeds 70086 and 70138.

**Symptom.** Those whom only servers can feed heard nothing, while half of the floor paid for the others' picture.

**Cause.** Video seeds outrank single attendees' audio because their delivery raises the budget. They did so also where all possible
delivery earns less than the floor.

**Fix.** The tracker estimates what peers can deliver. If that cannot raise the allowance, all audio comes before video, in the plan and in
the budget. The picture of seeds always ranks below their audio. The two seeds went from 88% and 77% of the due audio to 99% and 96%.

**Test.** `TestNobodyWaitsForAudioBehindVideoThatEarnsNoBudget`.

**Cost.** Less picture in such meetings: 42% instead of 58% in 70086, and none in 70138 and 70017.
