# n-checker12: the checker took a sessionless reply for a session

**Found by** the campaign: `--replay 7004210 --faults=40,41,45` and `--replay 7002392 --faults=67,68,74`.

**Symptom.** `rescue_priority` about 2 s after a server's restart.

**Cause.** The checker counts an ignored request only if the server could read it, and took any packet to that attendee as evidence of a session. In the first
seed, the attendee still used the session of the previous process, and dialed the new one 0.6 s after the request. The new process had sent it only packets outside a session.

**Fix.** Only a transport packet is evidence. A server sends those in every session, at least as `Status`. A refusal counts as before. Both seeds pass.

**Test.** `TestRescuePriority/ignored_after_a_sessionless_reply`.

**Cost.** None in the relay.
