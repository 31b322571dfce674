# Runs with real browsers, up to release 1afd69d

[The manual](../../docs/testing/browser-tests.md) has the commands.

`-measure` times tone onsets and flashes from the speaker's capture track to the viewer's decoded track
and display. The path has a 169 ms backbone and three or more peer hops of 10 ms, each with 0.5% loss.
Microphone and loudspeaker hardware is not included.

| From capture to | p50 | p99 | Max |
| --- | --- | --- | --- |
| Sound at the attendee, seven peer hops away | 515 ms | 544 ms | 599 ms |
| Picture at the attendee | 539 ms | 630 ms | 691 ms |
| Sound at a speaker across the backbone | 232 ms | 264 ms | 330 ms |
| Sound at a speaker of the same region | 60 ms | 98 ms | 143 ms |

These are 3,600 samples, none missing, from one run of an hour on 4 cores of a busy AMD EPYC virtual machine, with a
video buffer of 30 to 80 ms, which delays the picture more than today's. The attendee skipped 0.09% of its audio frames. Recording has the export's figures.

### A meeting of pages

`TestMeetingOfPages` gives each page its own Chromium with the default autoplay policy, behind the kernel's NAT in a network namespace. A quarter of the pages
are in two offices, a quarter are hidden, and a quarter show all video. The others decode the main video and do not display it. A speaker's page sends time codes in
its sound and picture across the 169 ms backbone, and every path loses 0.5% of its packets. Relays are killed, reload, sleep, block their main thread and change their network, and a server is killed.

```sh
go test ./internal/testbed/browsertest -v -run MeetingOfPages -pages 40 -panelists 1 -measure 20m -timeout 40m
go test ./internal/testbed/browsertest -v -run MeetingOfPages -pages 12 -panelists 4 -noise 400 -measure 5m
```

| Run | Audio | Main video within 600 ms | Capture to sound, p50 and p99 | Picture from sound, p99 |
| --- | --- | --- | --- | --- |
| Target | 99.9% | 99.5% | 560 ms at p99 | 50 ms |
| 40 pages, 185 kbit/s, 20 minutes, up to 8 relays deep | 97.4% | 98.0% | 533 and 565 ms | 91 ms |
| 12 pages, 1.4 Mbit/s, 5 minutes | 93.3% | 76.1% | 537 and 702 ms | 161 ms |
| The same for 150 s, at half the machine's load | 99.96% | 99.52% | 537 and 543 ms | Under 50 ms |

**The targets are missed at 40 pages.** Each row is one run, the first two under overload, on an AMD EPYC virtual machine with 32 cores and no GPU or sound card, where a page takes 0.3 to 0.9 cores. In the last nine minutes of the
first run, when the load was lowest, audio was 99.90% and p99 at most 557 ms. In the second, the speaker's page stalled too, and sent 141 of about 220 frames in one interval of 10 s.
Forty pages at the full rate did not keep their main video. No run has had an idle machine.
Sound is timed at the output, by the browser's own account of its latency. Without `-measure` the test runs up to 8 pages for 24 s, with wider limits.

### Processor time and memory

`MeasurePage` runs the pages side by side, on one speaker's 640x360 picture at 1.4 Mbit/s. These are the cores of the whole browser in one run of 15 s on the same machine.

| Page | Cores |
| --- | --- |
| WHEP from a server | 0.39 |
| Core, fed by a server | 0.51, or 1.34 times as much |
| Core, fed by a page | 0.54, or 1.39 times as much |
| Core, uploading 6 Mbit/s on a LAN | 0.14 more than a page that only receives |

In one run of `-run MeasurePageMemory -measure 1h -timeout 90m`, a page supplied 996 links in turn. Its browser had 358 MiB in the second ten minutes and 393 MiB in the last, and 353 to 388 MiB between them.
The page's own process grew by 50 MiB while the machine was overloaded, so a slow leak is not excluded.

### Lip sync

With `-measure`, `WholeMeeting` also expects the page's picture within 50 ms of its sound at the median of every minute.
A reduced meeting on two cores (one speaker, six attendees, three peer hops) met that in each of 15 minutes: the picture was
from 39 ms ahead to 19 ms behind. **The full test has not run with today's video buffer.**

The browser sizes its audio buffer by itself: 28 to 60 ms in that run, and about 110 ms on overloaded cores, where the sound
then trails the picture by up to 85 ms.

## The console at 40,000 attendees

The first three rows are from 18 server processes and Chromium on 4 cores of an AMD EPYC. 40,000 clients in 600
sites hold real sessions and report each second, without media. In the other rows, on 2 cores, the cells' counters
are simulated.

| Figure | Result | Command |
| --- | --- | --- |
| Interval between page updates | 1.0 s, at most 1.04 s | `go test ./internal/testbed/browsertest -run 40000Sessions -measure 30s -v` |
| Finding and removing a participant, until the audience shows it | 2.9 s | The same |
| `meshrelay diagnose`, and `meshrelay erase`, on 4 of 32 busy cores | 0.04 s, and 0.16 s | The same |
| From a click to the report of a meeting of two minutes | 1.6 s | The same |
| From a slow disk on another server to the page | 2 s | `go test ./internal/testbed/browsertest -run 40000Attendees -v` |
| From a pause of the page's server to another server | 5.6 s | The same |
| One server's sample, each second | 1.9 ms | `go test ./internal/app/console/statistics -bench Hour` |
| One server's save after an hour, every 5 s | 20 ms | The same |
| Summing the report of an hour, without the transfer | 0.2 s | The same |
