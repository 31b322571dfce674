# Simulated results of earlier commits

Every figure on this page is simulated, on default settings and seeds that were not used for tuning. Unless a section says otherwise, the commit
is 5efbb40. A run has no violation unless its row names one. Shares on time are rounded down, and bold figures miss their target.
[The journal](sockets.md) has the runs on real sockets, and [testbed.md](../../docs/testing/testbed.md) defines the figures.

## 40,000 attendees

```sh
meshrelay bench simulate scenarios/all-hands.yaml --seed 9301 --region north-america --out out
```

Each of the six regions ran once by itself, with all speakers and servers. Egress is the sum of their bytes, and shares are weighted by the frames
owed. So the cap of the whole meeting was judged on one region at a time.

| Scenario | Egress | Audio | Main | Picture | Longest recovery | Further figures |
| --- | --- | --- | --- | --- | --- | --- |
| `all-hands` | 6.30% | 99.999% | 99.99% | 99.99% | | Egress without attendees on TCP 0.33%. |
| `home-day` | 2.18% | 99.999% | 99.98% | 99.98% | | |
| `opening` | 6.66% | 99.999% | 99.97% | 99.97% | 0 s | |
| `rescue-storm` | 2.97% | 99.999% | 99.97% | 99.98% | 0 s | |
| `congestion-cascade` | 4.25% | 99.999% | 99.91% | 99.92% | 1 s | |
| `stale-maps` | 6.42% | 99.999% | 99.98% | 99.98% | 1 s | By region, **12% to 40%** of the requests are stale. |
| `unreliable-peers` | 8.77% | 99.998% | 99.78% | 99.79% | 3 s | |
| `server-faults` | 6.34% | 99.999% | 99.89% | 99.90% | **4** s | |
| `starved-region` | 3.07% | 99.999% | 82.48% | 99.84% | | India has 21.6% egress, 99.1% of its picture and **61%** of its thumbnails. |
| `few-agents` | 19.58% | 99.999% | 70.00% | 99.97% | | Mobile attendees of East Asia have **98.8%** of their main video. |
| `firewalled-offices` | 1.74% | 99.999% | 99.92% | 99.93% | | At most 1.18 copies enter a site. |
| `wifi-everywhere` | 10.95% | 99.979% | **96.29%** | 97.36% | | |

`saved_share` is at least 99.98%. In the worst region of `all-hands`, at p99, audio arrives after **332** ms and plays after 483 ms, and the first audio takes 0.7 s
and the first video 2.6 s. Upload over delivered is 1.11, and 1.07 copies enter a site.

On 1a506c5, all of `all-hands` in one run took 13 min 16 s and 16.5 GiB on a virtual machine with 32 AMD EPYC cores.

## Starting and recovering

```sh
meshrelay bench simulate scenarios/thin-opening.yaml --seed 9301 --out out
```

Each figure is the worst of the seeds 9301 to 9305, or to 9303 for `rolling-restart`. `peak-faults` ran once.

| Scenario | Egress | Audio | Video | Further figures |
| --- | --- | --- | --- | --- |
| `thin-opening` | 11.1% | 99.999% | Picture **98.6%** | Main video 99.9% in every second from 45 s on. Four seeds meet every target. |
| `one-megabit` | 15.7% | 99.999% | Picture 99.5% | |
| `low-turnout` | 6.3% | 99.999% | Main 99.99% | |
| `cold-burst` | 6.4% | 99.999% from 15 s | Main 99.97% from 15 s | First audio **4.4** s, first video 5.6 s. Two seeds meet every target. |
| `downlink-outage` | 7.5% | **93.2%**; 99.99% from 15 s | Main 99.3% from 20 s | Four seeds meet every target. |
| `uplink-outage` | 20.1% | 99.99% from 13 s | Picture 97.9% from 20 s | |
| `region-restart` | 6.2% | 99.99% from 16 s | Main **98.8%** from 20 s | Four seeds meet every target. |
| `not-a-lan` | 0.9% | 99.96% in every class | Main 99.99% except in `slow` | Picture 99.7% in `slow`. |
| `rolling-restart` | 6.2% | 99.995% | Main 99.90% | Every recovery takes 0 s. |
| `peak-faults` | 6.4% | 99.70% | Main 99.46% | Includes a gap of 6.3 s from a [defect](../bugs/u5-office-misses-failover.md) that later commits do not have. |

## Pages that start and recover

```sh
meshrelay bench simulate scenarios/server-stalls.yaml --seed 7101 --out out
```

One run each at full size. Outcomes vary by seed.

| Scenario | Commit, seed | Egress | Audio | Video |
| --- | --- | --- | --- | --- |
| `server-stalls` | 98dcec5, 8201 | 6.8% | 99.99% from 23 s | Main 99.9% from 25 s |
| `deep-cascade` | 98dcec5, 8201 | 13.4% | **97.6%** | Picture **81%** |
| `mass-reload` | 964c767, 7101 | 7.3% | 99.99% | Main **99.71%**, and a recovery of **4** s |

The journal has the runs of [a throttled region](../decisions/throttled-region.md), [a burst of joins](../decisions/split-after-a-burst.md),
[slow uplinks](../decisions/slow-uplinks.md) and [a lost region](../decisions/fallback-region.md).

## Pages

The method and the seed are those of the 40,000 attendees. `all-browsers` ran in all regions, and the others only in India, with 7,000 attendees.
Current code [misses much less main video](../decisions/missed-frames.md), and has not run at these sizes.

| Scenario | Egress | Audio | Main | Further figures |
| --- | --- | --- | --- | --- |
| `all-browsers` | 7.55% | 99.90% | **96.89%** | Egress without attendees on TCP 1.6%. In the worst region: 1.34 copies into a site, first audio **2.2** s, first video **8.2** s. |
| `all-browsers-no-mdns` | 10.84% | 99.57% | 79.89% | 29 copies enter a site. |
| `half-browsers` | 6.29% | 99.999% | 99.60% | |
| `home-day-browsers` | **5.51%** | 99.999% | 99.81% | |
| `rescue-storm-browsers` | 6.77% | 99.98% | 99.56% | Longest recovery **15** s. |
| `congestion-cascade-browsers` | **11.54%** | 99.98% | **97.33%** | Longest recovery **15** s. |
| `server-faults-browsers` | 6.57% | 99.98% | **98.87%** | Longest recovery **15** s. |
| `firewalled-offices-browsers` | 2.11% | 99.999% | **98.64%** | |

## One region of 65,000

```sh
meshrelay bench simulate scenarios/all-hands.yaml --region north-america --scale 5 --duration 20s --seed 811 --out out
```

This run is of 1a506c5, before the current egress budget. With three servers, the 20 measured seconds meet every target of `all-hands`: 6.24% egress, 99.999% audio, 99.99% main video and 1.38 copies
into a site. The attendees arrive at 2,170 a second into an empty region. The cap holds, but most have no audio until 17 s after the first join.

Each server sends 2.5 Gbit/s, against 0.5 for a region of 13,000. The 83 simulated seconds take 17.5 GiB and 12 min 26 s, half of
that beside other runs. A server's load grows in proportion to the attendees.

## The three failures

```sh
meshrelay bench simulate scenarios/failure-storm.yaml --region audience --set mesh.disabled_defence=storm --out off
meshrelay bench simulate scenarios/failure-storm.yaml --region audience --out on
meshrelay bench plot off=off/report.json on=on/report.json --region audience > storm.svg
```

4,000 attendees on home links, with speakers 100 ms away. One run each, with the scenario's own seed, on 1a506c5.

| Failure | Defence | Main in the worst second | Egress | Rescue requests | Uplink queue, p99 |
| --- | --- | --- | --- | --- | --- |
| Storm: 2% of the top uploaders vanish | off | 97.8% | 3.6% | 228,000 | 23 ms |
| | on | 99.9% | 3.6% | 118,000 | 23 ms |
| Cascade: the busiest uplinks choke, twice | off | 97.8% | 5.6% | 417,000 | 131 ms |
| | on | 99.0% | 4.2% | 249,000 | 30 ms |
| Stale maps: 15% leave silently in 10 s | off | 98.9% | 6.2% | 742,000 | 22 ms |
| | on | 99.9% | 3.0% | 106,000 | 21 ms |

In the storm run's worst second, 3,774 attendees ask for a rescue without the defence and 3,252 with it.

| Storm | Cascade | Stale maps |
| --- | --- | --- |
| ![Storm](plots/storm.svg) | ![Cascade](plots/cascade.svg) | ![Stale maps](plots/stale-maps.svg) |

## Known weaknesses

[promises.md](../../docs/reference/promises.md) lists the known violations.

- **Random workloads.** With `bench workloads --first-seed 70001 --seeds 400 --max-attendees 1500`, 124 of 273 workloads fail. 30 have an `audio_stall`, 4 a
  `rescue_priority` and 1 an `egress_cap`. Later commits remove the causes of `rescue_priority` and of some stalls, and have not run the whole set.
- **Key frames of distant speakers.** In a region of under 200 on home uplinks, the budget cannot pay for two key frames in a
  row, and much of a second's main video is late. Within 15 s of an event, that second counts as its recovery time.
- **Thin, lossy links.** `field-offices` has 3 Mbit/s for each office and radio links with 1.5% loss. On 1a506c5 at scale 0.2 it lost 1% of its main video.
  So did `screen-share`, whose key frames have 300 kB.
