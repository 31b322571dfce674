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
