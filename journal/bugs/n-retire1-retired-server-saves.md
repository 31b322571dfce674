# n-retire1: a retired server that still ran got the speaker's media, and its acknowledgments counted

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** After `retire-server` without a stop, 700 backstage frames reached that server's disk, and "Saved up to" advanced with only one other server running.

**Causes.** A speaker kept each session until it fell silent. An agent always asked its link's server for the deployment first, and a retired one publishes its old deployment for ever.

**Fix.** A speaker closes the session to a server that is retired or has another key. An agent asks a random server of its region first, and so no longer asks a retired one once it has learned of that.
A second tester (a model) made the agent return to it by stopping the others for 12 s. The link's server is now asked only if no current one answers, and an answer with a retired key is ignored.

That guard left a server that had not been reloaded able to bring a retired one back, and a page took the fastest answer, which could always be the retired server's.
A deployment that lacks a server is either newer or older, so no rule on keys can order two. `retire-server` now writes the name to `retired_servers`, which replaces the guard.
Agents and speakers' pages ignore any answer that lists a server that they know as retired.

**Cost.** A new optional key of `deployment.yaml`. A retired name cannot be used again, and undoing a retirement by hand needs a restart of the speakers.

**What remains.** A speaker sends to a retired server until it learns of the retirement: an agent after 1 to 10 s times a few draws, a page within 20 s. A retired server that lies can keep a speaker by publishing a deployment of only itself.

**Test.** `TestRetiredServerThatStillRunsSavesNothing`, `TestSpeakerLearnsThatTheServerOfItsLinkIsRetired`, `TestSpeakersPageIgnoresTheServerListOfARetiredServer`.
