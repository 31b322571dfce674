# H2: a rehearsal ended every server after a failed renewal

**Found by** a tester (a model) of the operator's tools and one of access control.

**Symptom.** With a new `tls.crt` and the old `tls.key`, all servers exited when a rehearsal started.

**Cause.** A rehearsal replaces the `Server`, and each one read the certificate, the CA files and the keys of sign-in anew.

**Fix.** `serverCredentials` loads them once for the process. An unusable renewal leaves the loaded ones in use.

**Test.** `TestServersKeepTheirCertificateThroughARehearsalAfterAFailedRenewal`.

**Cost.** None.
