# n-viewer2: behind a reverse proxy, a page needed its link's server to join

**Found by** a tester (a model) of the pages.

**How it showed.** With the link's server killed and its nginx running, two open lobbies did not join the mesh in 35 s.

**Cause.** `pingServer` ignored the status, so the proxy's 502 counted as an answer, and each attempt selected that server again.

**Fix.** A status outside 200 to 299 fails the ping. Region selection and the WHEP page's failover use the same function.

**Test.** `TestErrorStatusOfAReverseProxyIsNoAnswerToAPing`. Behind nginx, Chromium and Firefox now join the mesh and have sound after 2.7 and 2.6 s.

**Cost.** A proxy that refuses `/api/ping`, for example by a rate limit, makes its server count as down.
