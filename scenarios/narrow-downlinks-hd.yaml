# A meeting of pages at 2.5 Mbit/s with a middle layer. A fifth of the audience has a downlink of 1.5 or 2.5 Mbit/s.
extends: all-browsers.yaml
name: narrow-downlinks-hd
seed: 47
access_classes:
  - {name: fibre-open, share: 10%, uplink: 50Mbps, downlink: 200Mbps, delay: 3ms,  jitter: 1ms, loss: 0.1%, queue: 40ms}
  - {name: fibre,      share: 40%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms,  jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 60ms,  nat: cone}
  - {name: cable,      share: 30%, uplink: 15Mbps, downlink: 150Mbps, delay: 9ms,  jitter: 3ms, loss: 0.3%, loss_burst: 2, queue: 200ms, nat: cone}
  - {name: slow,       share: 10%, uplink: 700kbps, downlink: 2.5Mbps, delay: 15ms, jitter: 2ms, loss: 0.5%, loss_burst: 2, queue: 200ms, nat: cone}
  - {name: narrow,     share: 10%, uplink: 500kbps, downlink: 1.5Mbps, delay: 15ms, jitter: 2ms, loss: 0.5%, loss_burst: 2, queue: 200ms, nat: cone}
media:
  main: {bitrate: 2.5Mbps, fps: 30, keyframe_interval: 2s, keyframe_ratio: 8}
  middle: {bitrate: 600kbps}
  thumbnail: {bitrate: 150kbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 6, count: 4}
  audio: {bitrate: 48kbps, frame: 20ms}
