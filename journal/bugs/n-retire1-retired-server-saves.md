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

**What remains.** A speaker sends to a retired server until it learns of the retirement: within 20 s of the reload. A retired server that lies can keep a speaker by publishing a deployment of only itself.

**Test.** `TestRetiredServerThatStillRunsSavesNothing`, `TestSpeakerLearnsThatTheServerOfItsLinkIsRetired`, `TestSpeakersPageIgnoresTheServerListOfARetiredServer`.

## The withheld minute

**Symptom.** A server is retired and runs on, and its successor gets its ID. The export withheld the last 52 to 71 s of every speaker, in all regions.

**Cause.** The export dates commands by a graph of orderings between clocks. It took each other history stream of the same server ID on a disk for an earlier start, which ended before this one began.
The two had run side by side. That ordering contradicted the readings by their overlap, and a contradiction widens every bound that can pass through it.

**Fix.** The ordering is left out if the readings refute it. No format changes, so the tester's stored recording now exports whole, with status 0.

**Test.** `TestCommandIsDatedWhileARetiredServerRunsBesideItsSuccessor`.

## Attendees that never learned

**Symptom.** In the same run, once the other two servers were replaced too, the region's agents stayed on the retired server and played nothing.

**Cause.** An attendee fetches the deployment only if it cannot follow its assignment. The retired server answered for its successor's index, so the attendee thought that it did.

**Fix.** A healthy primary assigns only servers that it hears, so a session to an isolated one does not count. That alone failed on real servers: the retired one stayed healthy on its links to a region
that had not reopened yet, and kept its attendees. So they also fetch if their primary assigns no other server while their backup is healthy. Agents and pages also ask their servers in turn, since the retired one gives its old list.

**Test.** `TestAttendeeRequestsTheDeploymentIfItsTwoServersDisagree`.

An attendee that lost all its other servers before it had learned stayed on the retired one, since it took the first answer. If that answer changes nothing, an agent now asks another region too,
and takes its deployment only if that has retired a server of the answer. `TestAttendeeWithOnlyARetiredServerLearnsOfThatFromAnotherRegion` shows it. It costs a second request.

**Pages** now do the same: `/api/peer` names the other regions' servers. On real servers the attendee's page still never asked, because it followed the assignment of the retired server, which was isolated and had no speaker.
So an attendee whose only session is to an isolated server also asks, with the usual backoff, unless the deployment has one region. `TestPagesWithOnlyARetiredServerLearnOfThatFromAnotherRegion`.

**Limit.** A speaker learns at its next fetch, within 10 s, or 20 s in a deployment of one region. A notice in the session would need a wire change. `TestSpeakerLeavesARetiredServerOnceTheOthersHaveReloaded` is marked.

## A refused reload

**Found by** a developer (a model), with that test.

**Symptom.** A server whose `server_addresses` named the retired server refused the reload, so the retirement had no effect there, and it would not have started again.

**Fix.** An entry for one of `retired_servers` is ignored. `TestServerAddressOfARetiredServerIsIgnored`.
