# n-signin: an address that only UserInfo reported as unverified got a link

**Found by** a tester (a model) of the clients.

**Symptom.** The ID token had an address and a group, and UserInfo had `email_verified: false`. The sign-in gave links for an attendee, a speaker and a producer under that address.

**Cause.** UserInfo was read only if the ID token did not match a rule. An address without either claim matches for attendees, and under `group:` and `everyone`.

**Fix.** UserInfo is skipped only if the ID token matches without an unconfirmed address, and its subject is confirmed.

**Cost.** One more request for each sign-in at a provider whose ID tokens lack `email_verified`, other than Entra ID. Those sign-ins now fail while UserInfo does.
A name that only UserInfo has is still not read if the ID token confirms the address.

**Test.** `TestUserInfoCanDenyAnAddressThatTheIDTokenDoesNotConfirm` and `TestConfirmedAddressNeedsNoUserInfo`.
