# n-operations1: an added server lacked its siblings' trust settings

**Found by** a tester (a model) of the operator's tools, as a lead.

**Symptom.** The `server.yaml` of `deployment add-server` had no `tls.ca_file` and no `trust_forwarded_for`.

**Cause.** The command copied only `start_live`, the subnet map and sign-in from a sibling.

**Fix.** It copies these two keys as well.

**Test.** `TestAddedServerTrustsWhatItsSiblingsTrust`.

**Cost.** None.
