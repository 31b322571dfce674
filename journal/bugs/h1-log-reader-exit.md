# H1: the exit of the log's reader ended the server

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Every server died of SIGPIPE at its next log line.

**Cause.** A Go program that has not subscribed to SIGPIPE ends when standard error is a broken pipe.

**Fix.** Since 3e9d211 servers and agents subscribe to it, and count the lines that they drop.

**Test.** `TestMediaGoesOnWhileNobodyReadsTheLog`, in its second half.

**Cost.** Those lines are lost.
