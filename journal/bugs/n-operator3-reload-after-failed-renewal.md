# n-operator3: a reload or the next meeting ended every server after a failed renewal

**Found by** a tester (a model) of the operator's tools.

**Symptom.** With a new `tls.crt` and the old `tls.key`, SIGHUP or `meeting start` made all servers exit.

**Cause.** That of H2. The return to the previous configuration read the same broken files.

**Fix.** A reload loads the new credentials before it drains, and is refused if they are unusable. The next meeting keeps the
loaded ones.

**Test.** `TestServersKeepTheirCertificateThroughAReloadAfterAFailedRenewal`.

**Cost.** None.
