# Replay

**Problem.** After the end, an attendee's link showed only "The meeting has ended". The recording was reachable only by `recording export`.

**Choice.** The installation's log holds the request, the digest of the files and the removals. `internal/app/replay` makes each server's directory match it.
The files are derived data: a server copies damaged or missing ones, and the builder exports again if no reachable server has them.

| Question | Chosen | Rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| Where the state is | The installation's log, which has catch-up, durability and pending outcomes already | The meeting's log is not replicated once the next meeting opens. A marker file would need its own protocol for a withdrawal that a server missed. |
| Who builds | The server that was asked, or the next reachable one | Every region would read the whole recording, which is many times the programme. |
| Format | The export's MP4, with range requests and the browser's player | HLS needs a script library outside Safari, and gains nothing with one bit rate. |
| Access of a video element | A token signed by the server in the URL, checked again every 100 ms of a response | The link's token would reach proxies' logs. A cookie does not reach another server's origin. |
| Live meetings | Replays and their jobs pause | A rate limit on the server does not protect an office's line, which carries the live meeting once and the replay once per viewer. |
| An incomplete export | Refused until the producer accepts it | A builder that takes over could otherwise publish without a region's speakers, unnoticed. |

A result names its request, so a build that ends after a withdrawal publishes nothing. Of a publication and a withdrawal on two sides of a partition, the log's total order keeps one.

**Removals** are copied as pseudonyms from the meeting's log at three times: by the builder, while the meeting is current, and from the stored log after a switch.
The first version lacked the third, so a removal in the 250 ms before the next meeting opened would have lapsed. A failing test seemed to show that race. Its real cause
was the test's subject "Gus", whose letter case is significant because it is no address.

**Measurements** (`BenchmarkReplay`, `GOMAXPROCS=1`, load average 25 to 190 on 32 cores): 236, 218 and 211 MB, and 3,584, 3,492 and 3,395 access checks, per CPU second.
A check verifies one Ed25519 signature and makes one. With 100,000 viewers, checks take 3 cores and video 80, or 7.8 Gbit/s on each of 18 servers.
So the network is the limit, and neither path was optimized. TLS handshakes and reads from the disk are not included.

Publishing an hour of 4 speakers (3 GB) on three server processes took 283 s at a load average near 80: 22 s to read and write the tracks, 252 s for ffmpeg's mix and AAC,
and 9 s to hash and copy 759 MB. The builder's peak memory was 276 MB without ffmpeg. The recording came from the generator of `BenchmarkExportHour`. It has no clock readings, so the
export withheld it, and that run used a build with `IncludesWithheld`. In an earlier attempt, at a load average of up to 190, reading alone took about 50 s.

**Failover.** The browser tests' short file is wholly buffered, so they raise the `waiting` event themselves. One run used a server that sent 47 kB/s and was killed in the middle
of the response. Chromium continued at the same position on another server after a pause of about 2.5 s.

**Progress** fell three times in each build, because the console showed the percentage of the current stage. It was also absent before the first 1,024 chunks, and after the
build until the console's server had the result. It now covers the whole build, weighted by the durations above.
