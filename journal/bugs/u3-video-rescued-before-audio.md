# U3: Video was rescued before audio

**Found by:** `bench workloads`, in the simulator.

**Symptom.** Seeds 70022, 70095, 70129 and 70289 had `rescue_priority`; the first 760 times.

**Cause.** Two. A standby client that had asked for much video got the lowest priority for audio too. And a refusal of repeated audio went
out beside an answered first request, where its retry hint held back the next first requests.

**Fix.** A first request for audio always has the priority of audio. Repeated requests are refused only if their packet got no audio at all.

**Test.** `TestDemandForVideoCostsNoFirstRescueOfAudio` and `TestRepeatedRequestForAudioIsRefusedOnlyWithoutAFirstRequest`.

**Cost.** A greedy standby client can draw one copy of the audio, as any other client can.
