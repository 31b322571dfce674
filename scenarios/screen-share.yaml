# A presentation: few frames, each key frame about 300 kB, to offices and homes in two regions.
name: screen-share
seed: 12
warmup: 40s
duration: 2m
regions:
  - {name: west, attendees: 6000, speakers: 3, servers: 3, diameter: 30ms}
  - {name: east, attendees: 4000, speakers: 1, servers: 2, diameter: 15ms}
backbone:
  default: {delay: 38ms, jitter: 500us, loss: 0.05%, bandwidth: 500Mbps}
access_classes:
  - {name: campus, share: 30%, uplink: 200Mbps, downlink: 200Mbps, delay: 1ms,  jitter: 500us, loss: 0.05%, queue: 20ms, nat: cone, site: {size: 120, uplink: 100Mbps, downlink: 100Mbps}}
  - {name: public, share: 6%,  uplink: 100Mbps, downlink: 100Mbps, delay: 2ms,  jitter: 1ms, loss: 0.1%, queue: 30ms}
  - {name: cable,  share: 44%, uplink: 20Mbps,  downlink: 200Mbps, delay: 8ms,  jitter: 3ms, loss: 0.3%, loss_burst: 2, queue: 150ms, nat: cone}
  - {name: vdsl,   share: 17%, uplink: 6Mbps,   downlink: 40Mbps,  delay: 12ms, jitter: 2ms, loss: 0.3%, loss_burst: 2, queue: 250ms, nat: cone}
  - {name: vpn,    share: 3%,  uplink: 10Mbps,  downlink: 50Mbps,  delay: 20ms, jitter: 4ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
speaker_access: {uplink: 40Mbps, downlink: 200Mbps, delay: 3ms, jitter: 1ms, loss: 0.1%, queue: 100ms}
media:
  main: {bitrate: 1Mbps, fps: 5, keyframe_interval: 4s, keyframe_ratio: 28}
  thumbnail: {bitrate: 120kbps, fps: 10, keyframe_interval: 3s, keyframe_ratio: 8, count: 2}
  audio: {bitrate: 32kbps, frame: 40ms}
speaker_switch: {mean_interval: 45s, zipf: 2, overlap: 500ms}
churn: {per_minute: 2%, silent: 30%}
clock: {offset: 2s, drift_ppm: 50}
events:
  - {at: 40s, action: join, count: 1000, over: 5s}
  - {at: 80s, action: leave, select: {class: campus, share: 10%, order: sites}, silent: true}
