# n-admin5: pages stayed on a server that had missed `meeting start`

**Found by** a tester (a model) of the operator's tools.

**Symptom.** The links' server was partitioned from its siblings between two meetings. During the next one, its attendee pages and consoles said that the meeting had not started.

**Cause.** A page learned of the other servers only from a successful response of its origin, and the origin refused from its outdated schedule.

**Fix.** A server without a majority adds its unreachable peers to that refusal, and makes the refusal of an unknown meeting temporary. The page asks those
servers, and shows the first refusal if none accepts the link, as on a last survivor. An end or a deletion stays final.
The console prefers a server that is not isolated when it opens or fails over, which covers an operator's link.

**Test.** `TestPagesLeaveAServerThatMissedTheStartOfTheirMeeting`.

**Cost.** On a server without a majority, a refusal appears up to 3 s later, each retry also goes to the unreachable servers, and a link for an unknown meeting is retried.
A direct viewer that selects the partitioned server waits about 10 s for the next one.
In an even split, a link for a meeting that was replaced without an end can open on the side that still runs it.

**A console that was already open** stayed on its isolated server with stale state, since its streams did not fail. The control state now has `is_isolated`.
While that is true, the console probes the other servers every 2 s, and moves to one that is not isolated. A move aborts unanswered commands, as a failover does.
`TestOpenConsoleLeavesAnIsolatedServer` covers it.
