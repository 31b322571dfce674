# G8: the doctor passed servers that had no links

**Found by** a tester (a model) of the operator's tools.

**Symptom.** With a replaced host still running, swapped directories, or regions of IPv4 and IPv6, the meeting failed and `doctor`
exited with 0.

**Cause.** A port answers probes without a handshake. An ingest socket that is bound to one address cannot send to the other
family.

**Fix.** `/api/server` has the server's name and the servers to which it has no link, and `doctor` fails on either. With both
families the ingest port binds all addresses, and the meeting works. A replaced host that runs with the same key still disturbs
the links, and is named as a possible cause.

**Test.** `TestRunChecksNamesNetworkFault` and `TestServersOfBothAddressFamiliesFormALink`.

**Cost.** `doctor --region` also fails while a server of another region is down.
