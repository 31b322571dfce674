# A relay whose link had expired kept receiving a live meeting

**Found by** a tester (a model) of the clients and connectors.

**Symptom.** A relay joined a live meeting with `--valid-for 15s`, and still received all audio 105 s after the expiry.

**Cause.** Cells checked the expiry only in the handshake, and the relay checks its link only while no meeting is live.

**Fix.** A cell keeps the token's remaining lifetime from the handshake, and its sweep treats an expired relay like a revoked one. People keep their sessions, as before.

**Cost.** An office loses its relay in the middle of a meeting if the link expires then.

**Test.** `TestOnlyAnOfficeRelayIsRefusedWhenItsTokenExpires` in `internal/server/cell`.
