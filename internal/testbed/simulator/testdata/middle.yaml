extends: links.yaml
name: middle
browser_share: 100%
warmup: 15s
duration: 20s
regions:
  - {name: audience, attendees: 40, speakers: 2, servers: 2, diameter: 20ms}
  - {name: remote, attendees: 0, speakers: 3, servers: 2, diameter: 20ms}
backbone:
  default: {delay: 70ms, jitter: 1ms, loss: 0.1%, bandwidth: 1Gbps}
access_classes:
  - {name: wide, share: 50%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, jitter: 2ms, loss: 0.2%, queue: 60ms, nat: cone}
  - {name: slow, share: 20%, uplink: 700kbps, downlink: 2.5Mbps, delay: 15ms, jitter: 2ms, loss: 0.2%, queue: 200ms, nat: cone}
  - {name: narrow, share: 30%, uplink: 500kbps, downlink: 1.5Mbps, delay: 15ms, jitter: 2ms, loss: 0.2%, queue: 200ms, nat: cone}
media:
  main: {bitrate: 2.5Mbps, fps: 30, keyframe_interval: 2s, keyframe_ratio: 8}
  middle: {bitrate: 600kbps}
  thumbnail: {bitrate: 150kbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 6, count: 4}
  audio: {bitrate: 48kbps, frame: 20ms}
speaker_switch: {mean_interval: 10s, zipf: 1.0, overlap: 1s}
