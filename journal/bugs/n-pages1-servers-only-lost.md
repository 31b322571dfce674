# n-pages1: the choice "servers only" was lost

**Found by** a tester (a model) of the clients and pages.

**Symptom.** Colleagues got the address after **Use the agent**, and after the link was opened with another server's host name.

**Cause.** The page offered the agent, which always connects to peers, and passed it no choice. `localStorage` is per origin.

**Fix.** "Servers only" withdraws the agent's button, and a cookie carries that choice to the servers of a common domain. Any other choice
reaches the agent before it joins. The lobby shows its warning only when peers would see the address.

Browsers share no storage between IP addresses or unrelated domains, and the first server may be down when the choice is needed. So the page also
sends it to every server, at each change and each load, until that server answers. Each keeps it on disk and returns it with `/api/meeting`.

**Test.** `TestAgentTakesTheSharingChoiceAndOneClickBeforeTheStart`, `TestServersOnlyAppliesOnEveryServerOfTheDomain`,
`TestServersOnlyAppliesOnServersWithoutACommonDomain`, `TestServersOnlyAppliesAfterTheLinksServerHasFailed`.

**Cost.** Every host of that domain receives the cookie, which holds no identifier. Each server keeps an empty file for each such attendee, named
by their pseudonym. A server without a common domain that no page has reached since the choice shows the lobby's warning instead.
