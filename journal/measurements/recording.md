# Speed of refill and export, up to release 1afd69d

On a busy 32-core AMD EPYC virtual machine:

| Task | Time | Command |
| --- | --- | --- |
| Refill an empty disk with an hour of 12 speakers (9.3 GB), on loopback without TLS | 20 to 31 s in three runs | `go test ./internal/testbed/systemtest -run '^$' -bench 'Refill$' -benchtime 1x` |
| Export that hour from a directory, without the MP4 | 96 s and 350 MB, in one run | `GOMAXPROCS=2 go test ./internal/app/export -run '^$' -bench ExportHour -benchtime 1x` |
| Export an hour of three speakers (0.7 GB) from servers, on 4 cores | 12 s, or 11 min with an MP4 transcoded to 720p | The hour-long browser test |
