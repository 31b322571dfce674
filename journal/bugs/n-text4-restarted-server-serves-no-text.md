# n-text4: the text log's catch-up ended too late or too early

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** A server that restarted while one of its links was down published no text, and answered every vote with 503, for as long as captions went to the server behind that link.
After a restart of all servers, one with an old log took 30 votes on a final poll, and showed a dismissed question.

**Cause.** The catch-up ended when the log held any other server's present records, or 5 s after the process started. Relayed records arrive seconds late, so that target kept moving. The other server could be
as stale, and the 5 s could pass while the server still waited for the control log.

**Fix.** A starting store asks every server once what it holds and whether it has caught up. It waits for the records of one that has, or of all. The 5 s count from the last progress, and only once the control log is there.
A started server passes on its stored records in its first round.

**Cost.** If a server is down when all others start or change meetings, text waits 5 s. Pushes no longer carry the sender's vector.

**Test.** `TestRestartedServerCatchesUpWhileAnUnreachableOneGoesOnWriting`, `TestServerWithAnOldLogIsNotCaughtUpAfterARestartOfAllServers`.
