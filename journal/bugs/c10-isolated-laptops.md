# C10: isolated laptops counted as sharing

**Found by** a tester (a model) of the previous round.

**Symptom.** `attendees.csv` said "Uploaded to other attendees" of laptops that uploaded nothing.

**Cause.** An assigned consumer counted, whether or not a byte was sent.

**Fix.** Since 3e9d211 sent bytes decide, and such laptops are `peers_unreachable`.

**Test.** `TestIsolatedClientsAreUnreachableAndNeverCountAsSharing`.

**Cost.** None.
