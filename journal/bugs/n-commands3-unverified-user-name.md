# n-commands3: an unverified address in `preferred_username` got an operator's token

**Found by** a tester (a model) of the fixes to commands and rehearsals.

**Symptom.** With that `subject_claim`, a `subject:` rule matched although the provider denied the address. A group with an empty array or
object as its value was granted.

**Cause.** An address was distrusted only if the `email` claim repeated it, so the ID token sufficed and UserInfo was never read.

**Fix.** For a privileged role, an address must be the confirmed `email`, the `sub` claim, or the user name of an Entra ID member. Empty
values grant no group.

**Test.** `TestUnconfirmedUserNameGrantsNoPrivilegedRole` and `TestOnlyAffirmativeClaimsGrantAPrivilegedRole`.

**Cost.** Outside Entra ID, a person whose user name is another address than their verified one needs a `group:` rule.
