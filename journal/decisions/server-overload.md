# Media first on a server without spare processor time

`BenchmarkServerOverload` lets 750 people a second arrive at one server with an RSA certificate, while four attendees play. All runs were on a machine
with a load average of 65 to 170, whose other work also ran on the server's cores. A run that lacks audio for 27 s or more lacked it until the benchmark ended.

## Causes and options

| Cause | Change | By itself |
| --- | --- | --- |
| Go has no priorities, so the media path waited behind thousands of runnable handshakes and responses | `httpapi.WorkQueue`: one unit per processor is runnable, and it yields first | A goroutine waits for at most 8 writes of 1,024 downloads instead of 1,023. Downloads and joins: 27 s of lost audio to none, one run each |
| The backlog was unbounded | 503 for the first request of a visit | About 1.1 GB to 0.7 GB |
| Each paced handshake polled the budget with its own timer and read | One goroutine polls all tickets | The polling was 13% of a profile. No gain in total processor time shows above the noise |
| About 45 requests per download | esbuild bundles the attendee's script at the start: 25 requests, and 5.8 MB more program | A client that fetched only 9 assets saved 23% and 40% |
| An HTTP/2 frame of 16 KiB needs two TLS records | Writes of 16,375 bytes | 9% and 4%, which is within the noise |
| Sign-in kept two idle connections to the provider | It keeps 256 | Not measured |
| An office had 20 handshakes a second during a flood | An accepted handshake counts against its subject | 30 to 750 of 750. One token gets 60, and invalid ones 30 |

Rejected: refusing by processor use or by a timer's delay, which needs a threshold, and the second also fires on a merely shared machine. Refusing scripts
or the module wastes the earlier requests, and a browser does not repeat them. The first version failed a TLS handshake after 5 s in the queue, which a browser shows as an
error page. Handshakes now wait for 25 s, and count toward the backlog that refuses visits.

## Results

Seconds of audio that a listener lacked, the worse of UDP and TCP. "After" are the runs with all changes.

| Workload, on three cores | Before | After |
| --- | --- | --- |
| Downloads | 30, 31, 31, 31 | 0.02, 0.03, 0.09; with 1.2 and 0.9 cores left to the server, 2.0 and 7.3 |
| Sign-ins and downloads | 1.9, 30 | 0.26, 0.31, 0.44; with 0.9 cores, 1.7 |
| The same at 250 a second on one core | 26, 26 | 0.03, 0 |
| Joins that cannot share | 0.9, 29 | 0, 0.08, 0.16; with 0.9 cores, 30 on TCP and 7 on UDP |
| The same from one address | 13, 27 | 0.02, 0.31, **13 on TCP** and 0.25 on UDP |

The server's threads waited for a core for 15 to 95 s in sum in the better runs, and for 95 to 134 s in the starved ones. Whether the small losses
vanish on cores of its own is not known. The first runs put server, listeners and load into one session, and so into one scheduling group of Linux.

In the bold run, listeners on TCP lacked audio for 12 s longer than those on UDP. [audio-before-newcomers.md](audio-before-newcomers.md) has the causes
that were found later. The listeners also lose their video during these joins, of which only about 130 get audio.
The server completed 17% to 45% of 7,500 downloads within 30 s when it had about two cores, and 12% to 25% with sign-in; a third of one profile was RSA.

## 100,000 people

`BenchmarkOperatorCommands`, eight servers, one run each.

| Step | 10,000 | 100,000 |
| --- | --- | --- |
| Event streams, all servers | 1.2 cores | 4.8 cores |
| Early links | 3.8 s | 36 s |
| Statistics, search, removal | 0.005, 0.04, 0.03 s | 0.03, 0.33, 0.23 s |
| `meeting start` | 1.7 s | 4.4 s |
| `token --csv` | 0.52 s | 6.1 s |
| Report | 0.15 s | 3.9 s |
| `BuildReport` alone | 0.04 s, 16 MB | 0.89 s, 161 MB |

Nothing met a ceiling. Only the report's time grew clearly more than tenfold; its allocations did not, and it was left as it is.
