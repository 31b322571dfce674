# G9: the doctor missed an old server, an expiring issuer and a renamed region

**Found by** a tester (a model) of the operator's tools.

**Symptom.** `doctor` said ok in all three cases.

**Cause.** It read only the leaf certificate, and neither the server's protocol version nor the token's region.

**Fix.** 3e9d211 added the version. The doctor and the monitor now take the earliest expiry of the chain, and the doctor looks up
the region.

**Test.** `TestRunChecksNamesAnExpiringIntermediate`, `TestRunChecksRefusesALinkOfARenamedRegion` and
`TestRunChecksNamesNetworkFault`.

**Cost.** The monitor also warns of an expiring certificate in the file that clients do not need.
