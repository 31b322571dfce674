# A28: false or unverified claims gave privileged tokens

**Found by** a tester (a model) of access and commands.

**Symptom.** `groups: {"events": false}` gave a producer's token, and an address without `email_verified` an operator's. Partial groups in the ID
token refused a member.

**Cause.** Any key of an object counted, a missing claim counted as true, and the ID token's claims overwrote UserInfo's one by one.

**Fix.** A false value names no group. The groups of both sources count, and a source vouches only for its own address. An address matches a rule for
a speaker, producer or operator only if the provider affirms it, or for a member of an Entra ID tenant.

**Test.** `TestOnlyAffirmativeClaimsGrantAPrivilegedRole`. Three earlier tests signed in an operator without the claim, and now send it.

**Cost.** A provider that omits `email_verified` needs `group:` rules or `subject_claim: sub` for those roles. Attendees are admitted as before.
