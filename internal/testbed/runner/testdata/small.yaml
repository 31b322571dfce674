# Every kind of host and event in 20 s, with little enough media for two cores.
name: small
seed: 21
warmup: 6s
duration: 14s
regions:
  - {name: west, attendees: 18, speakers: 2, servers: 3, diameter: 20ms}
  - {name: east, attendees: 12, speakers: 1, servers: 2, diameter: 20ms}
backbone:
  default: {delay: 40ms, jitter: 1ms, loss: 0.1%, bandwidth: 1Gbps}
access_classes:
  - {name: office, share: 35%, uplink: 50Mbps, downlink: 100Mbps, delay: 2ms, jitter: 1ms, loss: 0.1%, queue: 50ms, nat: symmetric, site: {size: 6, uplink: 50Mbps, downlink: 50Mbps}}
  - {name: open,   share: 20%, uplink: 50Mbps, downlink: 100Mbps, delay: 3ms, jitter: 1ms, loss: 0.1%, queue: 50ms}
  - {name: home,   share: 35%, uplink: 10Mbps, downlink: 50Mbps,  delay: 8ms, jitter: 2ms, loss: 0.3%, queue: 100ms, nat: cone}
  - {name: proxy,  share: 10%, uplink: 10Mbps, downlink: 50Mbps,  delay: 10ms, jitter: 2ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
speaker_access: {uplink: 20Mbps, downlink: 100Mbps, delay: 4ms, jitter: 1ms, loss: 0.1%, queue: 100ms}
media:
  main: {bitrate: 400kbps, fps: 15, keyframe_interval: 1s, keyframe_ratio: 5}
  thumbnail: {bitrate: 80kbps, fps: 10, keyframe_interval: 1s, keyframe_ratio: 4, count: 2}
  audio: {bitrate: 32kbps, frame: 20ms}
speaker_switch: {mean_interval: 6s, zipf: 1, overlap: 500ms}
churn: {per_minute: 40%, silent: 50%}
clock: {offset: 5s, drift_ppm: 100}
events:
  - {at: 0s,  action: degrade, select: {share: 5%, order: top_uploaders}, for: 3s, uplink: 1Mbps}
  - {at: 1s,  action: kill_server, server: {region: west, index: busiest}, for: 2s, disk: empty}
  - {at: 2s,  action: pause, select: {share: 5%}, for: 2s}
  - {at: 3s,  action: misbehave, select: {share: 5%, order: top_uploaders}, for: 3s, mode: corrupt}
  - {at: 4s,  action: change_address, select: {share: 10%}}
  - {at: 5s,  action: pause_server, server: {region: east, index: 0}, for: 1s}
  - {at: 6s,  action: restart_speaker, for: 500ms}
  - {at: 7s,  action: join, count: 3, over: 1s}
  - {at: 8s,  action: isolate_server, server: {region: west, index: 1}, for: 1s}
  - {at: 9s,  action: leave, select: {share: 10%}}
  - {at: 10s, action: partition, regions: [east], for: 500ms}
  - {at: 11s, action: degrade_backbone, between: [west, east], for: 1s, loss: 1%}
