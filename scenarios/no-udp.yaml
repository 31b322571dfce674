# Three in ten attendees have no UDP and no LAN, so only servers can feed them.
extends: all-browsers.yaml
name: no-udp
warmup: 16s
duration: 30s
regions:
  - {name: studio, attendees: 0,   speakers: 6, servers: 2, diameter: 40ms}
  - {name: branch, attendees: 600, speakers: 0, servers: 3, diameter: 30ms}
backbone:
  default: {delay: 65ms, jitter: 1ms, loss: 0.05%, bandwidth: 1Gbps}
access_classes:
  - {name: fibre, share: 40%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms,  jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 60ms,  nat: cone}
  - {name: cable, share: 30%, uplink: 15Mbps, downlink: 150Mbps, delay: 9ms,  jitter: 3ms, loss: 0.3%, loss_burst: 2, queue: 200ms, nat: cone}
  - {name: proxy, share: 30%, uplink: 10Mbps, downlink: 40Mbps,  delay: 18ms, jitter: 3ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
