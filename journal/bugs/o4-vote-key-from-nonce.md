# O4: A producer could compute each person's vote

**Found by:** a tester (a model) of text and the replay.

**Symptom.** With their own nonce and the served text log, a producer recovered all 40 votes, also after the end.

**Cause.** The vote key was a digest of the nonce and the text, so that retries agreed on it. The same held for the asker of a question and its upvotes.

**Fix.** A server draws the key at random. Retries on two servers can draw two, so a vote has the voter's ID under each key that its server knows, and the tally unites voters who share an ID. A server that serves a log replaces each ID under a derived key with the name of the voter's first record, and adds the vote's own name, which unites the copies of several servers.

**Test.** `TestVoteKeyIsNotDerivedFromTheNonceAndARetriedPollCountsEachPersonOnce` and `TestReleasedTextLogOpensWholeAndIsServedWithoutItsVoters`.

**Cost.** A vote grows by 2 to 6 bytes. A person counts twice if a retry created the poll on both sides of a partition, it was opened on both, and they voted on both and never again. In a log of 1203d532, so does a person whose two votes are on no common server at the export. Its disks and backups keep the computable IDs; no link serves them.

**Rejected.** A key from a secret of all servers: they share none. An ID that depends on the key: a retried question would count twice.
