# n-relay5: a restarted office relay never joined while its link's server was down

**Found by** a tester (a model) of the clients.

**How it showed.** "relay cannot join ... connection refused" with two healthy servers. After `retire-server` it would have been permanent.

**Cause.** The list of servers that the relay had learned was only in memory.

**Fix.** Once admitted, the relay stores the servers' URLs in the user's configuration directory, in a file that is named after its token's digest. It asks them after the
link's server. The packaged unit has a `StateDirectory` for that.

**Test.** `TestRestartedRelayJoinsWhileItsGivenServerIsDown`. The changed unit was not run under systemd.

**Cost.** One small file per link. The first start with a link still needs the link's server, or `--server`.
