# n-choice1: "servers only" was confirmed before it was on disk

**Found by** a tester (a model) of the client and report fixes, by reading the code. No power loss was reproduced.

**How it showed.** A server answered `POST /api/server-only` with 204 without an fsync. After a power loss it could lack the choice, and its page would share again.

**Cause.** The store created and removed its files without syncing their directory.

**Fix.** It syncs the directory before the answer. If that fails, the answer is 503 and the page repeats the request.

**Test.** `TestServerOnlyChoiceIsNotConfirmedWithoutASync`, in which each fsync fails.

**Cost.** One directory sync for each such request.
