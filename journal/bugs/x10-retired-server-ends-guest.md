# X10: retiring the server that signed a guest's link took the guest off the air

**Found by** a tester (a model) of the operator's tools.

**Cause.** Only the keys of current servers verified a guest's token. A signature does not tell whether it was made before or after the retirement.

**Fix.** The signer saves the token's digest and its own public key in the meeting's text log before it answers. Each server then verifies exactly that token with that key.
A server ignores the dial of a guest whose signer it does not know, since a refusal ends the turn and the record may be on its way.

**Not chosen.** Keeping retired keys would undo the remedy for a stolen server. A page that fetches a new token needs a reload, which interrupts the guest, and its origin may be the retired server.

**Test.** `TestGuestTokenStaysValidAfterItsSignerIsRetired`, on real servers. It replaces a marked test of that name, which asked the deployment file alone to accept the earlier token
and refuse a later one. The new one checks both, by HTTP and at the ingest port.

**Cost.** One more saved record for each consent, which earlier releases ignore. A stolen server can record guests' tokens before its retirement, and those stay valid until a producer removes
that guest. `doctor` reads no text log, and calls such a token invalid.
