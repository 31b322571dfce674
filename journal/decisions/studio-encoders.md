# RTMP and SRT input

**Problem.** The speaker agent took only WHIP. Studio encoders send RTMP or SRT with AAC, and by default with B-frames, which the gateway refuses.

**Choice.** `gortmplib` and `gosrt` end the protocols and check the key. An ffmpeg child transcodes between two pipes, and its frames enter the WHIP receiver, which
dates them and replaces publishers as before. `gortmplib` is at 1.0.1, which uses the project's version of `mediacommon`.

| Rejected, by reasoning | Why |
| --- | --- |
| ffmpeg as the listener | The key would be on its command line, a second encoder could not replace a hung one, and not every build has SRT. |
| Copying the video | It saves CPU time and a generation, but needs the WHIP settings in the encoder, and gives no moving thumbnail. WHIP remains for that. |
| ffmpeg's WHIP or RTP output | The first needs ffmpeg 8 and the token on the command line, and has one layer. The second opens an unauthenticated port. |
| The link's token as the key | An SRT passphrase has at most 79 characters, and RTMP would expose the link. |
| `gortmplib.Reader` | It analyzes 2 s before it returns a frame. |

**Delay** in ms, from raw 720p media entering a real ffmpeg to the frame's live time. These are the medians of 15 onsets in two runs of `BenchmarkDelay`, at a load
average near 100 on 32 cores. An audio frame starts up to 20 ms before its onset, which explains most of the difference between the columns.

| Input | Audio | Video |
| --- | --- | --- |
| WHIP, for comparison | 9, 12 | 38, 44 |
| RTMP, `-tune zerolatency` | 80, 87 | 100, 103 |
| SRT with that, a latency of 20 ms and `-muxdelay 0` | 132, 135 | 151, 145 |
| SRT with that tuning and ffmpeg's other defaults | 472, 453 | 495, 478 |
| RTMP with x264's `veryfast` B-frames and look-ahead | 670, 678 | 698, 701 |

After the host's stalls of up to 0.9 s, the delay returned to its median within 4 s. With SRT's defaults, the live path skipped 0, 11 and 5 audio frames in three runs.

| Change | Gain by itself |
| --- | --- |
| `select` instead of the `fps` filter | RTMP's video 147 to 136 and 124 ms, with an onset detector that was one frame late |
| `-scan_all_pmts 0` | SRT's first onset 1,014 to 341 ms, with the defaults |
| The sender's `-muxdelay 0` and `-omit_video_pes_length 0` | 414 to 117 ms. The first guess, `-pes_payload_size 0`, gained nothing. |

The first version closed ffmpeg's input after an unsupported codec. ffmpeg then flushed the other track, which replaced the working publisher. It is now killed.

The agent now demultiplexes and dates both protocols itself, and runs one ffmpeg for each track. See o1, o2 and v2 in `../bugs`, which also have the current delays.

## Bounds of a capture time

| Input | Earliest capture time | Latest capture time |
| --- | --- | --- |
| RTMP, SRT | Its timestamp plus the least delay of any packet where it enters the agent, less SRT's latency. That delay may grow by 0.1%, for clock drift. | The same with the least delay of this and the later packets. |
| WHIP | The same, except that a pause after which the delay is constant counts as a stopped clock. | The same. |

Each track of RTMP or SRT has an ffmpeg process of its own, which keeps the timestamps. So a missing or slow track changes no date. If one track always arrives later, both play later by as much, and the recording is unchanged.
A connection's first frames are held for 0.25 s, and for up to 15 s while media arrives at over 1.2 times real time, since only the end of that backlog dates it.
