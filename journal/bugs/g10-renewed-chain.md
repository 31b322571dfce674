# G10: servers distrusted each other after a renewal

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a renewal from a new intermediate, reports lacked a server and `drain` failed.

**Cause.** A server followed the renewal of its own certificate, but read the certificates that it trusts only once.

**Fix.** `httpapi.Trust` reads the file again. Without `tls.ca_file` the earlier chains stay trusted, for siblings that are not
renewed yet.

**Test.** `TestServerTrustsASiblingAfterARenewalFromANewIntermediate`.

**Cost.** Without `tls.ca_file`, a server trusts the new intermediate only once its own file has it.
