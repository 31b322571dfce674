# Newcomers to a lost region, and a region scattered over cells

All figures are simulated, one run for each seed.

## Newcomers

**Problem.** In `region-flaps` the longest audio gap was 16 to 19 s, against a target of 5 s. Every long gap was a newcomer's. It has no neighbor,
and a browser does not show whether a WebSocket waits for TCP or for TLS. So a hung server looks like a queue of TLS handshakes, and the newcomer waited
for `streamDialTimeout` and `queuedDialTimeout` (4 and 15 s). Probing the fallback region sooner would be a `cross_region_peer` in every healthy burst.

**Choice.** HTTP requests wait in no queue, and the owner of an attendee without a session already fetches the deployment after 1.5 to 3 s. It now also asks whether the
region is lost: a page asks one server of the fallback region, and an agent pings its own servers and then those. The simulator models both requests
(`lost_region.go`). The testbed on sockets does not, so its newcomers still wait.

| Change | Longest gap | Audio | Main |
| --- | --- | --- | --- |
| None | 16 to 19 s | | |
| The owner's check | 6.7 s | 96.5% | 93.0% |
| That, and the fallback region says "lost" for as long as it has the audience | 4.96 s; 6.9 s on seed 2 | | |

The second change is for the seconds after one server has returned. The audience then dials it as a backup, and a newcomer waited behind those 800 handshakes until it failed again.
The two gaps over 5 s of seed 2 are agents without UDP in that queue. Their ping shows only that their own server runs, and its timeout adds 2 s once it does not. [A later change](server-selector.md) ends them.
Pages that only servers can feed lose 4.5 s at the first pause.

## Scattering: three attempts that failed

A fault scatters a small region over several cells in 13 of 45 stalled workloads: the seeds 7700048, 7700057, 7700129, 7700192, 7700198, 7800022, 7800045, 7800048,
7800078, 7800088, 7800105, 7800161 and 7800166. The cells' logs show two patterns.

1. **All servers restart.** Attendees take whichever of their own and the fallback region answers first. The fallback region keeps its part for the 10 s of `stableDuration`, and draws more
   through its manifests. Each side has half of the floor and needs its own seeds.
2. **One server is left.** It answers as few as 70 TLS handshakes a second. The searches of a few pages time out in that queue after 0.8 s, and their subtrees follow them to the fallback region (n-fallback2).

In both, a dial of the assigned cell then waits 3 to 8 s in the queue of TLS handshakes, and most attendees pay for two or three handshakes.

| Attempt | Seeds | Seconds under 90% audio | Runs with `cross_region_peer` |
| --- | --- | --- | --- |
| None | 13 | 326 | 6 |
| A new assignment ends an attendee's hold on that server, and all but seeds allow 6 redial spreads for the queue | 13 | 327 | 7 |
| None | 10 | 253 | 5 |
| The same, for seeds too | 10 | 249 | 6 |
| None | 9 | 245 | 3 |
| The ended hold, and the return starts at once if the own region has an eighth as many attendees | 9 | 228 | 4 |

Only the last gains anything, about as much as the noise. It takes `region-flaps` from 96.5% to 94.3% of the audio, and from 93% to 84% of main video, because the audience returns
just before the next failure. None was kept.

The wrong guess was that the attendees' choice of a server is at fault. They mostly know the right cell and cannot get a session there. The next step is in the queue:
a server whose table names it as the primary needs the floor for handshakes before the members arrive. After that, a search on TCP could use the owner's HTTP check in place of its probes,
which would end n-fallback2. That needs the model of those requests on sockets too, or a real loss there would wait for the long timeout.

## Two regions on one floor

While the link between a region and its fallback region is down, each takes the whole floor for the attendees that it has (X4). `TestNeighborsPassOnNoMutedAudioAfterALostNotice`
met that on one seed after unrelated changes: 30 pages drew 10.4 MB in a window of 10.0, mostly for leases while their mesh came apart. The fallback region cannot tell a lost region from a lost link,
but its attendees can, since their neighbors pass on that region's manifests. They now return one, which the cell verifies, and the account keeps half of the floor for a window.

The highest window of ten seeds fell from 10.4 to 8.5 MB, and the next from 8.7 to 7.1. This narrows X4 and does not close it: the region's own servers still take their whole floor,
and without a neighbor across the split there is no evidence.
