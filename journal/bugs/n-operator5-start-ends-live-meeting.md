# n-operator5: an unforced start ended a live meeting

**Found by** a tester (a model) of the operator's tools.

**Symptom.** With one server paused, a producer went live 1 s after `meeting start`. The start ended that meeting 3 s later.

**Cause.** The check waited 4 s for the silent server, and then used the earlier answers.

**Fix.** At the submission, a server refuses a start if its log has a `go_live` and no end, and a `go_live` if its log has a start of another meeting.
Two such commands on different servers within one crossing were still both accepted. So a start that has passed its check now reserves every server
that answered, and checks again. A reserved server reports any `go_live` that it has, even a pending one, and refuses later ones for 12 s.

**Test.** `TestStartOfAnotherMeetingAndGoLiveExcludeEachOther` and `TestConcurrentStartOfAnotherMeetingDoesNotEndALiveOne`. The second now runs real
servers, since the reservation precedes the submission to the ingest machine, which its first form called directly.
`TestStartIsRefusedAfterAGoLiveThatItsServerHasNotReceived` covers the other order, with the `go_live` first.

**Cost.** One more round trip to all servers. If the start's server fails after it, **Go live** is refused for up to 12 s. A server that does not
answer is not reserved.
