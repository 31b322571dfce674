# One run of each kind of trouble, for every change to the mesh. The longest runs come first.
scenarios:
  - {name: pause,      file: ../pause-during-move.yaml,       flags: --scale 0.4 --warmup 10s --duration 26s --reverse-proxy --virtual-machines}
  - {name: restart,    file: ../region-restart-browsers.yaml, flags: --scale 0.12 --warmup 12s --duration 22s}
  - {name: failover,   file: ../region-outage.yaml,           flags: --scale 0.12 --warmup 22s --duration 20s}
  - {name: cold-burst, file: ../cold-burst-browsers.yaml,     flags: --scale 0.12 --duration 16s}
  - {name: go-live,    file: ../stalls-none.yaml,             flags: --warmup 12s --duration 10s}
  - {name: office,     file: ../office-wifi.yaml,             flags: --scale 0.6 --duration 30s}
  - {name: steady,     file: ../all-browsers.yaml,            flags: --region oceania --scale 0.2 --warmup 10s --duration 25s}
workloads: {first_seed: 7800001, count: 15, min_attendees: 150, max_attendees: 400}
