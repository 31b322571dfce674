# n-flaky5: a direct viewer with stalls stayed on a lossy server

**Found by** a trace of `TestDirectViewerLeavesAServerThatLosesItsPackets` under CPU load.

**Symptom.** With its browser stopped for 350 ms in every 4 s, the page stayed for 90 s on a server that lost 20% of its packets.

**Cause.** After a stall the page discards its audio backlog, which restarts the browser's audio counts at 0. `PathLossMonitor` took the negative difference
for a second without loss, so it never counted five lossy ones in a row.

**Fix.** A sample without new audio does not end the run.

**Test.** `TestAudioResetDoesNotHideALossyPath`. With the same stalls, a real browser moved within 19 s of its start in 2 of 2 runs.

**Cost.** Five lossy seconds also count if a time without audio separates them.
