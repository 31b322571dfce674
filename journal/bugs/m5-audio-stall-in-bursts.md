# M5: audio stall in bursts

**Found by** a tester (a model) of the live mesh, in one simulated run each.

**Symptom.** A cold start of a large region of pages, or a mass reload while its server is killed, can leave under 90% of the audio for 10 s or more.

**Cause.** For the reload, that of [M3](m3-pause-of-all-servers-with-many-seeds.md) and [M1](m1-failover-loses-its-credit.md): the backup spent its floor on video that nobody could decode.

**Narrowed by their fixes.** A like scenario has 1,000 pages, of which half have an uplink of 2 Mbit/s. A third reload within 3 s, and their server is killed meanwhile. Behind a reverse proxy, on seed 1:

| Version | `audio_stall` | Seconds of audio under 90% | Worst second | Seconds of main under 50% | Egress |
| --- | --- | --- | --- | --- | --- |
| Before | 4 | 13 | 21% | 15, to the end | 15.1% |
| After | 0 | 8 | 68% | 8 | 11.6% |

That run had two steps of M1 in a form that was not kept, and was not repeated.

**Open.** `cold-burst-browsers` was not repeated at full size. No ration starts in it, since the region has had no credit. No test is marked.
