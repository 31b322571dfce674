# n-refusal1: one server's refusal ends a speaker's program or an office relay

**Found by** a tester (a model) of the clients, as a lead, and then shown on real processes.

**Symptom.** One of three servers had missed the reload after `deployment rotate-key`. Five of nine relays with a new link exited with 1 at their start.
A speaker with a new link exited with 1 when the other two servers paused for 4 s. A server whose clock is past a link's expiry does the same.

**Cause.** The speaker, the relay and the rehearsal check of an idle agent took one server's refusal for that of all. Attendees already needed two.
A relay also kept using the keys that its link's server published, although they did not cover its token.

**Fix.** A speaker's token counts as invalid once two servers of the region agree, or its only one. A relay's takes a majority of all servers:
with two, a tester (a model) of this fix saw 9 of 12 relays exit because another region had missed the key. A removal or revocation counts at once, since it comes from the control log.
The relay prefers a deployment whose keys cover its token. In the rerun, all nine relays and the speaker kept running.

**Tests.** `TestSpeakerIsRefusedOnlyWhenTwoServersRefuseItsToken`, `TestAdmissionIsRefusedOnlyWhenTwoServersFindTheTokenInvalid`, `TestRelayIsRefusedOnlyByAMajorityOfTheServers` and `TestRelayJoinsWhileItsGivenServerLacksTheKeyOfItsToken`.

**Cost.** While only one server of several answers, a program with an invalid token logs the refusal and keeps trying. An invalid rehearsal token costs two requests instead of one.
