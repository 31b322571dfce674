# H4: an agent waited for one silent server

**Found by** a tester (a model) of the clients.

**Symptom.** With one server dropping packets, a third of the agents never answered their pages.

**Cause.** The agent asked the servers in one fixed order, and the page's timeout ended the request before the second one.

**Fix.** `httpapi.TryServers` also asks the next server after 0.4 s.

**Test.** `TestAgentFetchesTheDeploymentWhileItsFirstServerIsSilent`.

**Cost.** A slow path causes a few more requests.
