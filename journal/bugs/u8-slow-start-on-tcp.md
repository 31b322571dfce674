# U8: Audio from servers took over 10 s to start or return

**Found by:** `bench workloads`, in the simulator, seeds 43 and 70127.

**Symptom.** `audio_stall` for some seconds after a start or an outage, where a third or more need servers for their audio. `region-restart`
with 2,100 pages has shown it too.

**Cause.** Each unpaid chunk of a video seed lowered the plan for audio too, by up to half and for up to 7 s. Rescues of video spent what
that freed, up to 900 kB/s, while attendees waited for audio.

**Fix.** Single members' audio has its own backoff, which ignores unpaid video, ends twice as fast, and leaves a small cell most of its floor.
Other video leaves 200 ms of the planned audio in the budget. That audio is also cheaper ([U7](u7-floor-carries-less-audio.md)). Seed 70127
has no stall. Admitting those feeds while the mesh still grows had not helped.

**What remains.** Audio that the floor cannot pay for still waits for the credit of video, as in U7. Seed 43 stalls through its outage of 6 s
and for 7 s more. Ending the backoff five times as fast while a quarter wait made that 1 s longer.
`region-restart` with pages was not run again.

**Test.** `TestAudioOnTCPStartsWithinTenSecondsWhereVideoPaysForIt`. `TestAudioBeyondTheFloorOutlastsADownlinkOutage` is marked as expected to fail.

**Cost.** Video for single attendees starts later in such a region.
