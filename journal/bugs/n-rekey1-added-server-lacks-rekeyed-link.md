# n-rekey1: a server that was added after `replace-key` had no link to the rekeyed one

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** After `replace-key` in a live meeting, a server is added. Commands stayed pending and `drain` was refused until the meeting ended.

**Cause.** The new server has only the new keys. It learned those in use from its siblings, but only published them, and only for its own region.

**Fix.** A server without stored keys starts with those that two siblings confirm, for any region, and treats its file's as pending, as after a reload.
It does not if its own key is one of the pending ones, since it lacks the old private key.
The owner of a key in another region must publish it too. Without that, a tester (a model) saw three restarted siblings confirm each other's copy of a replaced key for good.

**Test.** `TestAddedServerLinksToAServerWithPendingKeys`, whose mark is removed. `TestNoRegionPublishesAReplacedKeyAfterARollingRestart`.

**Cost.** Outside a live meeting, a sibling that drops packets delays a start by 1 s instead of 250 ms.

**Limit.** With fewer than two answering siblings nothing is confirmed. A single rekeyed sibling follows the new server, as before, and a rekeyed server of another region has no link to it until the end.
