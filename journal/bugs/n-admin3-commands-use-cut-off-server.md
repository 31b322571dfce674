# n-admin3: operator commands used a partitioned or paused first server

**Found by** a tester (a model) of the operator's tools.

**Symptom.** With the first server of the deployment partitioned, `revoke` reached only that server, `meeting list` printed an ended meeting as live,
and `meeting end`, `meeting start` and `diagnose` failed. With it paused, `revoke` and `diagnose` did not exit.

**Cause.** The commands took the first server in the file that responded, whatever the link named. Most requests had no timeout.

**Fix.** `GET session` reports the server's readiness and unreachable peers. A command probes all servers concurrently for up to 4 s, and takes
a ready one that reaches a majority, starting with the link's. Otherwise it takes the best connected one, so a last survivor works.
Readiness alone would not do, since an isolated server reports ready. `--deployment URL` selects a server, for the smaller side of a partition.
`list` names unreachable servers. `revoke` is repeated on each responding server that has not applied it. Requests time out after 2 minutes.

**Tests.** `TestOperatorCommandsAvoidAPartitionedFirstServer`, `TestRevocationReachesBothSidesOfAPartition` and `TestOperatorCommandsSkipAPausedServerAndUseTheLastSurvivor`.

`rehearse` started on the link's server even if that was partitioned. It now selects its server in the same way (`TestRehearseAvoidsAPartitionedServerOfTheLink`).

**Cost.** One request to every server per command. A revocation during a partition has one log entry per side.
