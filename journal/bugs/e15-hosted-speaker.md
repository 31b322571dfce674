# E15: the managed agent stranded a speaker

Found by a tester (a model) of the clients.

**Symptom.** A second speaker on one laptop was refused for 60 s. After a restart of the agent, a live speaker's page stayed "Offline".

**Cause.** The link's page found the first speaker's hosted program, which accepts only that speaker. Nothing started the program again after a
restart.

**Fix.** A hosted program does not answer the link's search, so the managed agent decides. It replaces the first speaker once that page is closed and
the media saved. An open page asks the agent to start its program again.

**Test.** `TestHostedSpeakerOutlastsARestartAndMakesWayForAnother`.

**Cost.** The agent admits one cross-origin request: `/api/speak` from the next loopback port, with a speaker's token.
