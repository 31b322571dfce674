# X11: a link did not open while its server was down

**Found by** a tester (a model) of the clients, and from a public bug report about reverse proxies.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A link that was opened before its meeting had no failover. | The page registered the worker only once it was admitted. The worker also left all requests to an origin that had answered once. | The waiting page registers it and asks to be claimed. The worker handles every start request. |
| With the other servers busy, the tab showed JSON and stayed there. | The worker's request lacked `Accept: text/html`. | It has that header for a navigation. |
| A proxy's 503 was shown. | Only 502 and 504 counted as the proxy's. | So does a 503 without `Retry-After`, which a server's own has. |

**Cost.** None. A proxy that adds `Retry-After` to its 503 still counts as a busy server.

**Tests.** `TestLinkThatWasOpenedEarlyOutlastsItsServer` and `TestLinkOpensBehindAProxyThatAnswers503AndAfterABusyServer`.
