# n-proxy1: a reverse proxy's 502 counts as its server's answer

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Behind nginx, `recording delete --without SERVER` and `recording clear --without SERVER` failed while that server was down.
In 4 of 6 reloads of a whole region, a server drained while the previous one was still reopening, and in 2 two were unready at once.

**Cause.** Clients told a stopped server from a running one by a transport error. A proxy that still runs answers 502 instead.

**Fix.** `httpapi.CheckUpstream` takes a 502 or 504 without problem details, and a 503 with an HTML page, for a failed connection. `SendRequest` and the probe of the reopening lock use it.
In the reruns both deletions succeeded, and no reload had two servers unready.

**Tests.** `TestServerIsUnreachableIfOnlyItsReverseProxyAnswers` and `TestSiblingThatReopensBehindAReverseProxyHoldsTheLock`.

**Cost.** Behind a proxy, a stopped sibling delays a reload by 1 s for each probe, as it does without one. A proxy that answers 503 in plain text is not recognized.
