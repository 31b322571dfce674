# D16: replies leave from the wrong address

**Found by** a tester (a model) of the previous round.

**How it showed.** With an address that was added after the start, no link between servers worked.

**Cause.** The source of replies was selected once, at the start.

**Fix.** A server's sockets reply from the address that was asked. See `http-limits.md`.

**Test.** `TestServersReplyFromAnAddressAddedAfterTheirStart`, `TestViewersReachAnAddressThatRoutesDoNotSelect`. The case passes.

**Cost.** A table of sources for each socket. It needs Linux.
