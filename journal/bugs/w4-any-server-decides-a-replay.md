# W4, W5: one server's failure decided a replay

**Found by** a tester (a model) of text and the replay.

**Symptom.** A server that was cut off for 35 s built the replay from its own region. Its failure cancelled the healthy build, or, with gaps allowed, its replay without a speaker was published.
After `systemctl restart` of the builder, ffmpeg's exit failed the request for good.

**Cause.** Every server that reached no earlier one was the builder, and whatever it logged was the request's result. A job was also cancelled by any change of the replay's state.

**Fix.**

- A server takes over only if it reaches all but one server of each region, which together have every saved chunk. The server that took the request builds without them only if no server that it reaches has them, so a producer learns of a lost region and can accept the gaps.
- A server asks those before it whether they reach enough servers. Without that, a tester (a model) saw a cut-off requester publish its partial view, and all wait for a cut-off server.
  A requester whose export lacked servers comes last too, since heartbeats can pass where HTTP does not.
- A failure ends the request only if it is about the recording, and the export read that many servers. Any other is logged with the server's name, and the next server builds. That covers a full disk and a missing ffmpeg.
- A server that is stopping logs nothing.
- A result says whether its builder lacked servers. Such a result never replaces another, and any other replaces it.
- The console shows a failure only while no server that answers can build. It then says that the request stands, and offers Withdraw: a tester (a model) saw a replay publish itself after "Not published".

**Cost.** An ffmpeg that fails on every server is now tried on each, 1 s apart. While a region is lost, an export that cannot be verified needs **Publish with gaps**.
Each waiting server sends one request a second during a build. A replay whose gaps a producer accepted is not rebuilt when the lost region returns.
Entries of 1203d532 keep their meaning.

**Test.** `TestServersThatLackARegionDoNotDecideTheReplay`, `TestNextServerBuildsTheReplayIfFFmpegFailsAndACutCopyIsReplaced`, `TestBuildThatLackedServersNeverReplacesAWholeOne`, `TestFirstServerThatReachesEveryRegionBuilds`.
