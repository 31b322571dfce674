# O17: a guest returned on another server's origin, without their choices

**Found by** a tester (a model) of the clients.

**Cause.** The speaker page was opened on the server that had answered the acceptance, and it returned to that origin, whose storage was empty.

**Fix.** Every server accepts a guest's token, so the page stays on its origin. That costs one request. With the link worker it stays there even if that server is down.

**What remains.** If the page's own server does not answer and the browser has no service worker, or the page is an agent's, the guest still moves to another origin. The choices would have to be stored on the servers.

**Test.** `TestGuestStaysOnTheOriginOfTheirLink`, `TestGuestStaysOnTheOriginOfALinkWhoseServerIsDown`.
