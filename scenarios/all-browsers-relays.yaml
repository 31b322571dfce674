# all-browsers-no-mdns with one office relay in each site.
extends: all-browsers.yaml
name: all-browsers-relays
access_classes:
  - {name: office,     share: 25%, uplink: 50Mbps, downlink: 100Mbps, delay: 2ms,  jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 50ms,  nat: symmetric, site: {size: 200, uplink: 300Mbps, downlink: 300Mbps, mdns: false, relays: 1}}
  - {name: branch,     share: 15%, uplink: 40Mbps, downlink: 80Mbps,  delay: 2ms,  jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 50ms,  nat: cone, site: {size: 20, uplink: 10Mbps, downlink: 30Mbps, mdns: false, relays: 1}}
  - {name: fibre-open, share: 7%,  uplink: 50Mbps, downlink: 200Mbps, delay: 3ms,  jitter: 1ms, loss: 0.1%, queue: 40ms}
  - {name: fibre,      share: 18%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms,  jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 60ms,  nat: cone}
  - {name: cable,      share: 15%, uplink: 15Mbps, downlink: 150Mbps, delay: 9ms,  jitter: 3ms, loss: 0.3%, loss_burst: 2, queue: 200ms, nat: cone}
  - {name: dsl,        share: 9%,  uplink: 2Mbps,  downlink: 20Mbps,  delay: 15ms, jitter: 2ms, loss: 0.5%, loss_burst: 2, queue: 400ms, nat: cone}
  - {name: mobile,     share: 6%,  uplink: 5Mbps,  downlink: 25Mbps,  delay: 20ms, jitter: 8ms, loss: 1%,   loss_burst: 3, queue: 300ms, nat: symmetric}
  - {name: proxy,      share: 5%,  uplink: 10Mbps, downlink: 40Mbps,  delay: 18ms, jitter: 3ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
