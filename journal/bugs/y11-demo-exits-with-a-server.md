# Y11: demo exits with a server

**Found by** a tester (a model) who used the pages.

**Symptom.** `demo` exits if one of its servers is killed, and a speaker's link that is issued in its directory has the ID of a running speaker.

**Cause.** Not examined.

**Open.** No fix was tried, and no test is marked.
