# E14: a rehearsal refused an agent for good

**Found by** a tester (a model) of access control.

**Symptom.** The page said "token signature is invalid", also after the rehearsal.

**Cause.** The rehearsal's cells knew only their own key, and two refusals are final.

**Fix.** They ignore the handshake of a token that the meeting's keys have signed, so attendees and speakers keep dialing.

**Test.** `TestAgentWaitsForTheEndOfARehearsal`.

**Cost.** The agent's page says only that no server has answered yet.
