# Small offices on thin shared links and staff on radio links, with low-rate video and a lossy backbone.
name: field-offices
seed: 14
warmup: 40s
duration: 2m
regions:
  - {name: headquarters, attendees: 1500, speakers: 4, servers: 3, diameter: 20ms, class_shares: {fibre-open: 20%, office: 50%, wireless: 30%}}
  - {name: inland,       attendees: 4000, speakers: 1, servers: 3, diameter: 60ms}
  - {name: islands,      attendees: 1500, speakers: 0, servers: 2, diameter: 50ms}
backbone:
  default: {delay: 80ms, jitter: 3ms, loss: 0.5%, loss_burst: 2, bandwidth: 100Mbps}
  links:
    - {between: [headquarters, islands], delay: 140ms, bandwidth: 50Mbps}
access_classes:
  - {name: fibre-open, share: 5%,  uplink: 30Mbps, downlink: 60Mbps, delay: 4ms,  jitter: 1ms,  loss: 0.1%, queue: 50ms}
  - {name: office,     share: 45%, uplink: 30Mbps, downlink: 30Mbps, delay: 3ms,  jitter: 3ms,  loss: 0.4%, loss_burst: 2, queue: 60ms, nat: cone, site: {size: 8, uplink: 3Mbps, downlink: 5Mbps}}
  - {name: wireless,   share: 35%, uplink: 3Mbps,  downlink: 12Mbps, delay: 18ms, jitter: 6ms,  loss: 1.5%, loss_burst: 3, queue: 300ms, nat: cone}
  - {name: satellite,  share: 12%, uplink: 6Mbps,  downlink: 50Mbps, delay: 25ms, jitter: 10ms, loss: 1%,   loss_burst: 4, queue: 200ms, nat: symmetric, stall: {interval: 15s, duration: 80ms}}
  - {name: proxy,      share: 3%,  uplink: 2Mbps,  downlink: 8Mbps,  delay: 25ms, jitter: 5ms,  loss: 0.5%, queue: 200ms, nat: udp_blocked}
speaker_access: {uplink: 5Mbps, downlink: 20Mbps, delay: 10ms, jitter: 3ms, loss: 0.5%, loss_burst: 2, queue: 200ms}
media:
  main: {bitrate: 600kbps, fps: 24, keyframe_interval: 3s, keyframe_ratio: 12}
  thumbnail: {bitrate: 80kbps, fps: 8, keyframe_interval: 3s, keyframe_ratio: 5, count: 3}
  audio: {bitrate: 24kbps, frame: 20ms}
speaker_switch: {mean_interval: 25s, zipf: 1.2, overlap: 1s}
churn: {per_minute: 5%, silent: 80%}
clock: {offset: 30s, drift_ppm: 150}
events:
  - {at: 20s, action: degrade_speaker, for: 15s, loss: 5%}
  - {at: 55s, action: change_address, select: {class: satellite, share: 30%}}
  - {at: 85s, action: degrade_backbone, between: [headquarters, inland], for: 15s, loss: 3%}
