# The mesh beside a busy server

All figures are simulated, one run each. Numbers are seeds of `bench workloads`, and four shares are those of the audio, picture, thumbnails and
main video that are due, in percent. These workloads are chaotic: unrelated changes moved the main video of 31061 between 59 and 91.

## Problem

Of the 73 workloads with up to 400 attendees among seeds 31001 to 31150, 24 passed and 7 had `audio_stall`. The cells' logs showed these causes.

| Cause | Examples | State |
| --- | --- | --- |
| What is due needs more of the floor than a cell plans | 31028, 31043, 31057, 31071 | Open |
| Relays of video wait for manifests from deep in the tree of audio, and rescues take a third of the budget | 31039, 31061, 31106 | Changed |
| Pages of an office without a NAT are planned as homes | 31086, 31099, 31119 | [Changed](address-blocks.md) |
| The upload of sites and of weak uplinks is unused | 31034, 31059, 31083 | Partly changed |
| Narrow downlinks relay nothing, or relay until they fail | 31004, 31045, 31055 | Open |
| A page measures a third of a fast uplink | 31106 | Open |

The first is arithmetic. The floor is 2,000 kB/s, of which 95% is minted. Two siblings keep a tenth of their parts, and the backup 9% for its standby clients.
That leaves the busy cell 1,630 kB/s, of which it plans at most 87%. So a workload that needs over 71% of the floor fails.

## Each change

Each row is one version with and without one change, unless it says otherwise. That version still had the two deleted changes. It also gave second manifests
to seeds of six, which cost a member of a small, full cell its picture in the campaign. On the floor a seed now needs 16 descendants, as beside an idle server.

| Change | Seed | Without | With |
| --- | --- | --- | --- |
| Relays of video displace leaves near the top of the tree of audio, and a distant seed gets manifests from a busy server too | 31061 | 100, 88, 92, 62 | 100, 94, 95, 85 |
| A site of pages exports more than three copies while upload is short | 31061 | 100, 89, 43, 0 | The same |
| An idle member that already receives a stripe relays one copy | 31061 | 100, 94, 93, 61 | The same |
| Only a seed of six or more causes a backoff. Deleted. | 31061 | **100, 99, 98, 92** | The same |
| The same, on earlier logic with two later rejected changes | 31107 | 100, 77, 86, 33 | 100, 91, 99, 89 |
| An exporter has one pacer for its LAN and one for the site's uplink | 31032 | Main 91 | 100 |
| All video may be planned to the share of the picture. Deleted. | 31075, 31134 | Main 89, 97 | 89, 97 |
| The first seeds of main video displace the thumbnails of single members | 31137 | Main 100 | 100 |
| The same, on earlier logic, together with the two pacers | 31137 | Main 0 | 100 |
| Members without peers get excerpts at every level, with all other changes | `all-browsers`, Oceania, 30 s | Class on TCP: 125.8% egress | 123.7% |

Main video is now withheld from a cell with scarce upload only while the server is half booked. That was not measured alone.

## What failed

| Attempt | Result |
| --- | --- |
| Planning 95% of the allowance | At a speaker switch every member on TCP lost a part of the key frame. The mean picture of 27 seeds fell from 90.7 to 89.6. |
| Counting a seed with a fan-out of 2 as earning | Thumbnails of 31077 rose from 1 to 20, and the picture of 31093 fell from 73 to 62. |
| More export from sites, with one pacer | The exporter's backlog delayed its whole LAN. Main video of 31006 fell from 98 to 64. |
| Single copies of audio and the picture | 1,000 attendees on 500 kbit/s broke the cap of the whole meeting. |
| Manifests for seeds through another seed | Rescues in `all-browsers` rose from 0.21% to 0.32% of delivery, which is all that it saved. |
| Testing pages for openness again, a higher ceiling for open pages | No gain in 31106. All 23 were known, and their measured uplinks were the limit. |
