# What makes a run on sockets valid

## Problem

A run was invalid if 1% of the stages of packets ran over 10 ms after their due time. Every program saw the real time, so that bounded what it could observe of the testbed.
A loop's work comes in bursts, above all at key frames, and a burst's backlog was lag. So workers were invalid long before their processors were busy:
about 35 pages for each vCPU on machines, at a fifth of the processor time.

Most of that backlog is an artifact. A hundred pages wait for one processor, where a hundred laptops would not.

## Choice

An attendee or a speaker now sees **due times**: its clock is the latest due time of the events that it has handled. A loop that is behind runs its backlog in order, in slices of 3 ms,
and its pages cannot tell. Servers are real processes and see the real time. So there are four lags, and every report has all of them.

| Lag | Samples | Measured against | Limit at p99 |
| --- | --- | --- | --- |
| `observed` | Every stage | The clock of whatever handles it | 10 ms |
| `server` | The stages at servers | Real time | 10 ms |
| `transfer` | Packets from another worker, when they are read | Real time | 10 ms |
| `real_time` | Every stage | Real time. This is the earlier definition. | None |

## Why this is no weaker

The rule exists so that the figures are those of the scenario's network, within 10 ms. A backlog can reach a figure in five ways, and each is measured.

1. **A packet reaches a page after its clock has passed the due time,** because the sender's loop, a server or the tunnel was late. The page handles it at its own time, and the difference is `observed`.
   The earlier rule pooled exactly these stages, with the same limit.
2. **A packet reaches a server late,** because its sender was behind. That is `server`. These stages are about 3% of all, so the earlier rule would have accepted a third of them being late. Now it accepts 1%.
3. **A packet between machines is late in real time, and its receiver is behind too.** Neither page can observe it, but `transfer` counts it anyway. These are about a quarter of all stages, and again have their own 1%.
4. **Two loops share a site's link.** The link model treats a packet as offered no earlier than its predecessor, so a loop that is ahead delays the packets of one that is behind. The prototype missed this.
   Each site now has a clock too, and the difference is `observed`.
5. **A task in real time,** such as a scenario's event or a disk's completion, moves its host's clock to the real time. The host's backlog then counts as `observed`.

The checker reads the same clock as the page, so playout is judged at the time that the page saw. No page runs ahead of real time, so none sees a server's packet before the server has written it.

What is left is a backlog that nothing outside the loop receives. `real_time` shows it. A run can be valid with `real_time` above 10 ms, and a run that was valid before can now be invalid: of the runs in
[pages-per-vcpu.md](../measurements/pages-per-vcpu.md), several have `observed` under 10 ms and fail only by `server` or `transfer`.

Two limits are older, and stay. The time that a server's bytes wait in a socket for their proxy is not sampled, but that proxy's stages are. And a percentile of a whole run hides a few bad seconds;
`time.md` has the late stages of each period and machine.

Emulated pages take no time to compute, before and after this change. A slow laptop is a scenario's `pause` or the simulator's `process_stalls`, and not an accident of the testbed.

## Agreement on idle cores

`bench run scenarios/mass-reload.yaml --scale 0.1 --warmup 20s --duration 22s`, which has a quarter of the pages reload and a server killed, ran alternately without and with this change
on four cores that nothing else had priority on. The mesh is that of 1b181d26, without TLS. Each cell is real time, due times, and the simulator.

| Seed | Lag p99 in real time, ms | Egress, % | Audio, % | Main video, % | Arrival p50, ms | Arrival p99, ms | Upload per delivered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 732 | 9, 4 | 8.2, 8.7, 8.7 | 99.96, 99.68, 99.91 | 85.4, 89.6, 95.4 | 206, 198, 192 | 305, 310, 285 | 1.37, 1.37, 1.32 |
| 733 | 7, 5 | 8.2, 8.1, 8.3 | 99.98, 99.99, 99.99 | 96.5, 98.6, 98.9 | 195, 187, 198 | 305, 288, 289 | 1.29, 1.27, 1.27 |
| 734 | 5, 4 | 10.3, 9.5, 9.1 | 98.56, 98.45, 99.48 | 84.6, 78.4, 95.2 | 209, 198, 184 | 392, 395, 302 | 1.42, 1.43, 1.29 |
| 735 | 6, 4 | 9.3, 8.9, 9.2 | 99.99, 99.99, 100 | 97.0, 97.9, 98.6 | 211, 199, 193 | 316, 301, 304 | 1.27, 1.26, 1.26 |
| Mean | | 9.0, 8.8, 8.8 | 99.62, 99.53, 99.85 | 90.9, 91.1, 97.0 | 205, 196, 192 | 330, 324, 295 | 1.34, 1.33, 1.29 |

The means of egress, audio and video agree, and their differences change sign between seeds. **One difference is systematic:** audio arrives 8 to 12 ms earlier at the median, because a loop's 1 to 2 ms are no longer added at every hop.
That moves it toward the simulator. With seed 731 the run in real time was invalid (81 ms, 91% of the audio), and is no comparison; on due times it had 99.98%.

## Tests

`TestBacklogWithinOneLoopIsNotObserved` and `TestBacklogOfTheSendersLoopIsObserved` show the two sides of the first point, and `TestMergeMarksIncompleteRunsInvalid` the two new limits.

## Rejected

- **Only `observed`,** as in the prototype. All pages could be equally far behind, and the servers would see a network with that much more delay.
- **Running pages ahead of real time** to absorb stalls. What packets to servers gain, packets from servers lose. Not tried.
- **Slowing the servers' clocks.** They would no longer be unmodified.

## The reported lags

| Lag | How late packets are |
| --- | --- |
| `observed` | On the clock of the host that handles them. An attendee's clock follows its events' due times. |
| `server` | At servers, in real time. |
| `transfer` | On arrival from another worker, in real time. |
| `real_time` | Everywhere, in real time. |
