# A7: a guest's unverified address gave an operator's token

**Found by** a tester (a model) of the previous round.

**Symptom.** An Entra ID guest whose `email` was an operator's, with `xms_edov` false, signed in as that operator.

**Cause.** Only `email_verified` was read, which Entra ID does not send.

**Fix.** Since 3e9d211 a false `xms_edov` voids the address, and a guest needs a true one.

**Test.** `TestUnverifiedAddressGrantsNothing`, against a mock provider. No hosted provider was tried.

**Cost.** Tenants with guests must add the optional claim.
