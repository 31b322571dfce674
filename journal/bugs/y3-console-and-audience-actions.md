# Y3: console and audience actions

**Found by** a tester (a model) who used the pages, as Y3 to Y5.

**Symptom.** The console shows "Audience 0" for a second after its server fails. Publishing a removed person's question does nothing without an error, blocking a name that has left does not block their address, and a hidden result cannot be shown again. Every second quick dismissal is refused, and a double click withdraws a vote.

**Cause.** Not examined. The fixes of W1 to W3 and W10 changed some of this code, and the steps were not repeated.

**Open.** No fix was tried, and no test is marked.
