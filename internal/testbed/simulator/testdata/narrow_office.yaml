# A large office whose line is two thirds full with one copy, beside small ones that it also supplies.
name: narrow-office
seed: 1
warmup: 16s
duration: 26s
regions:
  - {name: audience, attendees: 450, planned_attendees: 2670, speakers: 3, servers: 3, diameter: 25ms}
  - {name: remote, attendees: 0, speakers: 3, servers: 2, diameter: 25ms}
backbone:
  default: {delay: 110ms, jitter: 1ms, loss: 0.1%, bandwidth: 1Gbps}
access_classes:
  - {name: large, share: 80%, uplink: 35.735Mbps, downlink: 100Mbps, delay: 2ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 50ms, nat: cone, site: {size: 616, uplink: 26.663Mbps, downlink: 3.1Mbps}}
  - {name: small, share: 18%, uplink: 36.285Mbps, downlink: 100Mbps, delay: 2ms, jitter: 2ms, loss: 0.1%, loss_burst: 2, queue: 50ms, nat: cone, site: {size: 10, uplink: 110.564Mbps, downlink: 6.714Mbps}}
  - {name: proxy, share: 2%, uplink: 549kbps, downlink: 37.347Mbps, delay: 9ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 247ms, nat: udp_blocked}
speaker_access: {uplink: 20Mbps, downlink: 100Mbps, delay: 4ms, jitter: 1ms, loss: 0.2%, queue: 100ms}
media:
  main: {bitrate: 1.2Mbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 8}
  thumbnail: {bitrate: 150kbps, fps: 5, keyframe_interval: 2s, keyframe_ratio: 6, count: 4}
  audio: {bitrate: 48kbps, frame: 20ms}
speaker_switch: {mean_interval: 20s, zipf: 1.0, overlap: 1s}
churn: {per_minute: 15%, silent: 50%}
clock: {offset: 5s, drift_ppm: 100}
events: [{at: 2s, action: kill_server, server: {region: audience, index: busiest}}]
