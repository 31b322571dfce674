# X10: retired server ends guest

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Retiring the server that signed a guest's link takes the guest off the air.

**Cause.** Only the keys of current servers verify a guest's token. Keeping a retired key would undo the remedy for a stolen server, so the page has to fetch a new token with the attendee's link. `TestGuestTokenStaysValidAfterItsSignerIsRetired` is marked.

**Open.** No fix was tried.
