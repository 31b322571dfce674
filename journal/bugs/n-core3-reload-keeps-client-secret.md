# n-core3: a reload kept the previous OpenID client secret

**Found by** a tester (a model) of the live core and access.

**Symptom.** After the secret was rotated and the server reloaded, the log reported success and sign-in ended with 502.

**Cause.** Credentials were loaded only if the parsed configuration differed, and that has the files' paths, not their contents.

**Fix.** A reload compares the client secret and `authority.key` with the files, and reopens the server if they differ. If one is unusable, it logs an
error and keeps both, so that a new subnet map still applies. `sign_in.ca_file` is now read again while the server runs, like `tls.ca_file`.

**Test.** `TestReloadAppliesANewClientSecret`.

**Cost.** Such a reload drains and reopens the server.
