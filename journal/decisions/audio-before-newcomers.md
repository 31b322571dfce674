# Those who play keep their audio while thousands who cannot share join

On a starved real server, such a storm had cost a listener on TCP 13 to 30 s of audio ([server-overload.md](server-overload.md)). The first guess was processor
time alone. But the simulator has no processor limit, and showed a loss once 120 played instead of 24 and the run lasted 30 s instead of 5 s.

## Causes

| Cause | Change |
| --- | --- |
| While over 1,000 waited, the cell cut its plan to three copies, 590 kB/s of a floor of 2.6 MB/s. That is meant for a burst that ends. Handshakes lowered it further. | `Limits.KeptAudioRate`: both only stop further feeds. The limit of the whole meeting still sheds audio. |
| The victim was the latest of 48 neighboring feeds, which could all be early ones. | For audio, the latest of all. |
| A member that reconnected became the latest arrival. | The tracker keeps its first admission for a minute, and it displaces a later one. |
| Newcomers' audio replaced the video that earned the credit, so a window ended with 40% of the floor. | They leave 0.6 s of the earlier members' audio in the budget. |
| Rescues in the mesh ranked below the newcomers' feeds. | First requests for audio rank above them while many wait. |

## Figures

Simulated: 3,000 pages join in 4 s. The figure is the audio of the 60 earlier pages on TCP, over 20 s. One run each; each row includes those above.

| Step | One server, newcomers without UDP | One server, one address | Three servers, one address |
| --- | --- | --- | --- |
| Before | 95.5% | 93.1% | 95.5% (over 30 s) |
| The first three changes, which were not measured apart | 100% | 97.7% | |
| Handshakes leave the planned audio of the whole window (rejected) | 100% | 97.7% | 99.7% |
| The reserve instead | 100% | 100% | 100% |

181 attendees then had audio from the server instead of 56. The last change removed the loss of 1 to 3 frames in 48,000 by pages in the mesh. Its first version lapsed
once the queue of handshakes was empty. It also applied within sites, and together with the reserve it lowered the audio of a narrow office to 91%.

`cold-burst-browsers`, `region-restart`, `go-live-rush`, `uplink-outage` and `audio-on-tcp`, with 700 to 2,600 attendees and seed 5, kept their audio within 0.1 points or gained.

On a real server with one core of an idle machine, `BenchmarkServerOverload` then cost its four listeners no audio in three runs, one of them from one address. Nor did it before
these changes, in two runs. So the original loss, on a machine whose load was over 65, was not reproduced.

## What remains

- Those who play still lose video to the newcomers' audio, as the order of degradation says.
- Newcomers that were admitted on credit which then ends lose their audio again, the latest first.
- If the server pauses for 6 s in the storm, everybody dials again, and the queue of handshakes is anonymous. Earlier pages on TCP then lose 8 s instead of 14 s, and those in the mesh 10 s as before.
- U8 is unchanged in kind: the floor cannot pay for that audio.
