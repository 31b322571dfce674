# n-routes6: a server with a narrow uplink regained its readiness every 20 s

**Found by** a tester (a model) of the failover and clock fixes.

**Symptom.** Under a constant limit of its uplink, a server withdrew and returned about every 20 s. Meanwhile it refused viewers with "starting or stopping".

**Cause.** Such a link loses packets only while the server is in use, and the withdrawal always ended 5 s after the loss. The refusal had one text for all states.

**Fix.** A withdrawal within a minute of the previous one outlasts the loss four times as long, up to 2 minutes. An idle narrow link and a repaired one
look alike, so the server must still try again. The refusal names the state: starting, stopping, congested or cut off.

**Tests.** `TestServerThatLosesPacketsWheneverItIsReadyStaysWithdrawnLonger` and `TestRefusalOfAViewerNamesTheHealthOfTheServer`.

**Cost.** After repeated withdrawals, a repaired server stays unready for up to 2 minutes, unless fewer than two of its siblings run.
