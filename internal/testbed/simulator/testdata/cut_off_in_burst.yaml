# Workload 2000242 without its later events: two of three servers are cut off while over 1,000 pages wait for their handshakes.
name: cut-off-in-burst
seed: 2000242
warmup: 4s
duration: 7s
browser_share: 100%
encode_delay: 40ms
regions:
  - {name: audience, attendees: 1577, planned_attendees: 3154, speakers: 3, servers: 3, diameter: 22ms}
  - {name: remote, attendees: 0, speakers: 3, servers: 2, diameter: 25ms}
backbone:
  default: {delay: 46ms, jitter: 1ms, loss: 0.1%, bandwidth: 1Gbps}
access_classes:
  - {name: class0, share: 22.222%, uplink: 41.113Mbps, downlink: 100Mbps, delay: 2ms, jitter: 2ms, loss: 1%, loss_burst: 2, queue: 50ms, nat: cone, site: {size: 25, uplink: 12.775Mbps, downlink: 5.447Mbps}}
  - {name: class1, share: 16.667%, uplink: 1.057Mbps, downlink: 12.518Mbps, delay: 22ms, jitter: 2ms, loss: 0.1%, loss_burst: 2, queue: 124ms, nat: udp_blocked}
  - {name: class2, share: 11.111%, uplink: 1.057Mbps, downlink: 12.518Mbps, delay: 22ms, jitter: 2ms, loss: 0.1%, loss_burst: 2, queue: 124ms, nat: udp_blocked, can_upload: false}
  - {name: class3, share: 50.000%, uplink: 50Mbps, downlink: 100Mbps, delay: 2ms, jitter: 2ms, loss: 0.1%, loss_burst: 2, queue: 50ms, nat: udp_blocked, site: {size: 45, uplink: 20Mbps, downlink: 100Mbps}}
speaker_access: {uplink: 20Mbps, downlink: 100Mbps, delay: 4ms, jitter: 1ms, loss: 0.2%, queue: 100ms}
media:
  main: {bitrate: 1.826Mbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 8}
  thumbnail: {bitrate: 150kbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 6, count: 4}
  audio: {bitrate: 48kbps, frame: 60ms}
speaker_switch: {mean_interval: 20s, zipf: 1.0, overlap: 1s}
churn: {per_minute: 0%, silent: 50%}
clock: {offset: 5s, drift_ppm: 100}
events:
  - {at: 0s, action: pause, select: {share: 30%, order: random}, for: 6s}
  - {at: 0s, action: isolate_server, for: 8s, server: {region: audience, index: 2}}
  - {at: 0s, action: isolate_server, for: 8s, server: {region: audience, index: 1}}
