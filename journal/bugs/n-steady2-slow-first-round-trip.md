# n-steady2: a server that started on a busy machine cost its region audio

**Found by** `TestServersAreAddedRetiredAndRekeyedDuringAMeeting`, in 2 of 31 runs on a busy machine.

| Symptom | Cause, inferred from the logs and the code | Fix |
| --- | --- | --- |
| As a server reopened, all servers of its region selected a new clock ID, and an attendee lost 16 chunks. | The server adopted the timeline with the offset of one slow round trip. The next sample showed it over 30 ms off, so it founded a winning timeline. | For up to 1 s, a starting server waits for an offset whose error bound is at most 30 ms. |
| Just after a server reopened, single chunks arrived in time and were skipped at an age of 516 to 525 ms. | That server dated its share of the chunks too early. Such a chunk expired while it waited for its predecessor. | Playout dates no audio chunk before its predecessor. |

**Tests.** `TestSlowFirstRoundTripOfAStartingServerFoundsNoTimeline`, `TestAudioThatIsDatedBeforeItsPredecessorIsPlayed`.

**Cost.** A server whose round trips to its siblings exceed 60 ms is ready up to 0.85 s later.
