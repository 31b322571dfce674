# W1: A closed poll's shown result changed

**Found by:** a tester (a model) of the record of clients' requests.

**Symptom.** Closing and showing got 200 while a region was cut off. That region went on taking votes, and 3:0 became 3:5.

**Cause.** Closing was confirmed by two disks, like any record.

**Fix.** Each server that has the closing adds a record with a digest of its tally, and again if that changes. The totals are final when all servers have added the same digest. Until then the request gets 202, and the console and the pages say that the result is not final.

**Test.** `TestResultIsProvisionalUntilEveryServerHasConfirmedTheSameTotals` and `TestClosingAPollIsPendingUntilEveryServerHasConfirmedItsTotals`.

**Cost.** While any server is down and not retired, closing takes 3 s to answer, and the result stays marked. A server that returns with an old disk and is cut off can make a final result pending again.

**Rejected.** All servers but one of each region: two such sets can differ in unconfirmed votes, and choosing one needs consensus.
