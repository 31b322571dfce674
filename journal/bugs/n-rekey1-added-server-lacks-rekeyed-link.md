# n-rekey1: added server lacks rekeyed link

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** After `replace-key` in a live meeting, a server that is added has no link to the rekeyed one. Commands stay pending and `drain` is refused until the meeting ends.

**Cause.** The new server has no running deployment, and takes the keys in use only for what it publishes, not for its own links (`server_sibling_keys.go`).

**Open.** No fix was tried. `TestAddedServerLinksToAServerWithPendingKeys` is marked.
