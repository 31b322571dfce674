# n-retire1: a retired server that still ran got the speaker's media, and its acknowledgments counted

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** After `retire-server` without a stop, 700 backstage frames reached that server's disk, and "Saved up to" advanced with only one other server running.

**Causes.** A speaker kept each session until it fell silent. An agent always asked its link's server for the deployment first, and a retired one publishes its old deployment for ever.

**Fix.** A speaker closes the session to a server that is retired or has another key. An agent asks a random server of its region first, and so no longer asks a retired one once it has learned of that.
A second tester (a model) made the agent return to it by stopping the others for 12 s. The link's server is now asked only if no current one answers, and an answer with a retired key is ignored.

**Cost.** A speaker that alternately hears from reloaded and other servers fails over each time, until all are reloaded.

**What remains.** A speaker's agent learns of a retirement after 10 s times a few draws, and a page later or at its next load. A server that has not been reloaded can bring a retired one back until it is, since deployments have no order. A retired server that lies can keep an agent by publishing a deployment of only itself.
The tester also saw the export withhold 65 s of another region's speaker while agents stayed on the retired server. That was not traced.

**Test.** `TestRetiredServerThatStillRunsSavesNothing`, `TestSpeakerLearnsThatTheServerOfItsLinkIsRetired`.
