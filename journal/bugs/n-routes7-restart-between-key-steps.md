# n-routes7: a server's restart between the steps of a key replacement cost seconds of audio

**Found by** a tester (a model) of the saving fixes.

**Symptom.** The keys of a region's three servers are replaced in one reload, and the third server is killed and restarted 18 s later. Two agents lost 6 and 8 s of audio.

**Cause.** The restarted server has only its new key, which its siblings accept at the last step. The region therefore takes two steps with two servers.
In each, one server has a key that attendees or the speaker do not know yet, while the other drains.

**Fix.** A server that waits to reopen publishes its siblings' new keys at once, and sends their digest to its attendees (`KeyNotice`). Those with other keys fetch the deployment.
A prototype without the notice fetched whenever there was no backup, which loaded a region's last server in every restart. Asking each server for its own key was rejected, since a stolen server could keep its old key trusted.

That left gaps of 0.3 to 1 s at the last step, where the region adopted the restarted server's clock as the oldest. A timeline that a server has founded alone now ages at most 5 s before that server is ready.
In three runs on real processes, six agents lost no audio. Two lost 2 s of video when they moved between two servers that had no link.

**Tests.** `TestAttendeeWithoutABackupRequestsTheDeploymentOnlyForNewKeys` and `TestServerThatWasNeverReadyDoesNotReplaceTheRegionClock`. `TestServerPublishesTheKeyOfASiblingBeforeItReopens` covers the publication.

**Cost.** A message of relay protocol 5, 6 bytes per status during the wait, which the egress budget pays for. Every attendee of the region fetches the deployment for each new key, also one that uses
other servers; those requests are uncharged, as before. A step waits 4 s longer for the previous one.

**A second cause,** found by a tester (a model) of that fix. A restart of the first server silenced the region for 20 to 23 s: it published the keys of all steps, and the speaker discarded those that the siblings still used.
A starting server now polls its siblings, and publishes the key that one uses if a second server confirms it: another sibling, or its own `key-step.yaml` from before the restart.
The owner's response alone is not enough, since a stolen server gives the same one. `TestRestartedServerPublishesTheKeysThatItsSiblingsUse` covers the three cases.
In six runs with three servers no agent lost audio, and video gaps lasted up to 2.4 s. A start waits up to 250 ms for the first poll. Two stolen servers of a region can confirm each other's keys for 72 s per server of the deployment after a start.

**Open in a region of two.** The same restart costs 2.2 to 3.4 s of audio there instead of 20 s, and up to 0.8 s at the next step. The restarted server admits nobody before its control log has caught up, which needs the sibling to reopen with the new key.
Admitting earlier could air a removed speaker, so a fix needs key changes without a reopening, which was not attempted. `TestRestartWithANewKeyInARegionOfTwoCostsNoAudio` is marked.
A server without `key-step.yaml` and with one running sibling has no second confirmation, and publishes the keys of its file.

**Closed:** [new keys now wait for the meeting's end](../decisions/key-replacement.md), and the steps and their tests are gone.
