# U7: The floor carries less audio than is due

**Found by:** `bench workloads`, in the simulator, such as seeds 70017, 70025 and 70111.

**Symptom.** `audio_stall` where more than about 170 attendees of a region need servers for their audio, and few others earn credit. The
later ones wait.

**Cause.** What is due gives servers the whole floor at 1.25 times the payload, which is 275 attendees. Audio on TCP cost 1.75 times its
payload. A server plans about 72% of the floor, and leaves the rest to its siblings and to a second speaker.

**Not fixed: the manual states it as a condition. What was tried.** Three manifests now share a packet to a member on TCP that the cap holds at audio. Of 220 attendees, 76% then have
audio instead of 62%. Longer packets cannot close the gap. 90% of 275 leaves each 8.3 kB/s of the whole floor. The frames with their headers
take 7.0, `Status` and manifest headers 0.5, and ten packets a second 1.1, with nothing left for a backup or a second speaker. An operator
can raise the cap.

**Planning the whole floor failed too.** With 220 on TCP for 60 s, a server planned 99% of its allowance instead of 87%, and its siblings kept 2% of their floor instead of 10%.

| Plan | Audio | Seconds under 90% | Course |
| --- | --- | --- | --- |
| As it is | 74% | 60 | 80%. A second speaker lowers it to 51% for a second, and to about 70% for 10 s. |
| The whole floor | 80% | 55 | Between 77% and 95% without any event, and 48% with a second speaker. |

So attendees who had audio lost it again and again. The present margin is about what one second of a second speaker costs in a window. After that second, the audio's planned cost stays up to 14% too high
for 10 s, and keeps out those that it has displaced. That part was not tried.

**No fix is possible for `audio-on-tcp` at scale 0.026.** Each region's floor makes audio due to the 520 attendees on TCP, but 1,040 attendees
are held to 25% with no floor. All media is under 37 kbit/s each, so egress may be at most 0.25 x 1,040 x 37 = 9,620 kbit/s. Only servers reach
those 520. Without any header, control or seed, 99% of all audio needs 0.98 x 520 x 32 = 16,307 kbit/s, and a steady 90% needs 13,312.
So either the cap or the audio is missed. The relay keeps the cap.

**Test.** `TestFloorCarriesTheAudioOf165OnTCP`, and `TestFloorKeepsTheAudioOf170WhenMoreAreOnTCP`. The second still has `audio_stall`.

**Cost.** That audio arrives up to 90 ms later. Audio that is older than 260 ms at the server does not wait.

## A second speaker

Workload 3100419 has 245 attendees behind symmetric NATs, of whom 179 get audio for 1,490 kB/s. Their server's part of the floor is 1,748 kB/s, which leaves 1.29 MB in a window. One second of a second speaker cost 1.1 MB,
and the reserve for seeds and control is 0.12. So that margin is used, and a trace shows the window's room at 230 kB for the next 2 s. 220 attendees would need 5 x 220 x 8.3 + 1,350 = 10,480 kB of a floor of 10,275.

**A third attempt, not kept.** The refusals lower the plan, and the audio's cost stays high, so 23 attendees were taken off 2 to 4 s after the second speaker had stopped. Keeping them while the last second's egress fitted
the allowance raised the audio of those 3 s from 64% to 67%, against 73% before and after. The loss began and ended at the same times.
