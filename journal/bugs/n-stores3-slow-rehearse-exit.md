# n-stores3: `rehearse` took over 30 s to exit with a paused server

Noticed by a model that ran `rehearse`, and reproduced on real processes by the test below.

**Symptom.** With one of three servers paused, a rehearsal of 10 s printed its report after 44 s.

**Cause.** The command waited up to 30 s for every server to run the meeting again. Also, when the running servers refused a poll while they
reopened, the request to the paused one had no timeout of its own.

**Fix.** Each poll has 4 s for a server, and the command waits 5 s for servers that do not answer. The same rehearsal takes about 25 s.

**Test.** `TestRehearseCommandDoesNotWaitForAPausedServer`.

**Cost.** A server that has no listener for more than 5 s after the first has returned is named in a warning instead of being awaited.
