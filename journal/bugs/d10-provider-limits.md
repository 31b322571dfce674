# D10: a provider's rate limit ended the sign-in

**Found by** a tester (a model) of the previous round.

**Symptom.** A 429 gave 502, and the reload 400. Group overage read as "does not have the role".

**Cause.** Every error of the provider was final, and the overage claims were not read.

**Fix.** Since 3e9d211 the page retries after the provider's delay, the refusal names the overage, and the manual says to sign in early.

**Test.** `TestSignInResumesAfterRateLimit` and `TestRefusalNamesMissingGroups`, against a mock provider.

**Cost.** None.
