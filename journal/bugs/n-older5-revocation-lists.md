# n-older5: revoke accepted two subjects and did not revoke both

**Found by** a tester (a model) of earlier fixes.

**Symptom.** Two lines in `--operator` revoked nobody, and a repeated `--operator` only the last. Both exited with 0.

**Cause.** The check for separators omitted line breaks, and the flag parser keeps the last value of a string.

**Fix.** Any white space and a repeated flag are errors.

**Test.** `TestListOfOperatorsIsNotRevokedAsOneSubject`, `TestRevokedOperatorIsRefusedByEveryAPI`.

**Not changed.** A `group:` rule trusts an `email` without `email_verified`. It is the documented setup for providers that omit that
claim, and the threat model requires the claim where users can edit their address. docs/operations/sign-in.md now says so too.
