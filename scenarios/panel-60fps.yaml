# A lively panel in one metropolitan region: 60 frames/s, short turns, six thumbnails, 10 ms audio.
name: panel-60fps
seed: 13
warmup: 30s
duration: 90s
regions:
  - {name: metro, attendees: 8000, speakers: 8, servers: 4, diameter: 10ms}
access_classes:
  - {name: fibre-open, share: 12%, uplink: 300Mbps, downlink: 300Mbps, delay: 1ms,  jitter: 500us, loss: 0.02%, queue: 15ms}
  - {name: fibre,      share: 48%, uplink: 100Mbps, downlink: 300Mbps, delay: 2ms,  jitter: 1ms, loss: 0.1%, queue: 30ms, nat: cone}
  - {name: wifi,       share: 28%, uplink: 25Mbps,  downlink: 60Mbps,  delay: 5ms,  jitter: 5ms, loss: 0.8%, loss_burst: 4, queue: 120ms, nat: cone, stall: {interval: 20s, duration: 100ms}}
  - {name: mobile,     share: 12%, uplink: 12Mbps,  downlink: 80Mbps,  delay: 12ms, jitter: 5ms, loss: 0.5%, loss_burst: 2, queue: 250ms, nat: symmetric}
speaker_access: {uplink: 100Mbps, downlink: 100Mbps, delay: 1ms, jitter: 500us, loss: 0.05%, queue: 30ms}
media:
  main: {bitrate: 2.5Mbps, fps: 60, keyframe_interval: 1s, keyframe_ratio: 5}
  thumbnail: {bitrate: 200kbps, fps: 30, keyframe_interval: 1s, keyframe_ratio: 4, count: 6}
  audio: {bitrate: 96kbps, frame: 10ms}
speaker_switch: {mean_interval: 6s, zipf: 0.5, overlap: 1500ms}
churn: {per_minute: 6%, silent: 50%}
clock: {offset: 1h, drift_ppm: 200}
events:
  - {at: 30s, action: restart_speaker, for: 3s}
  - {at: 60s, action: kill_server, server: {region: metro, index: busiest}, for: 10s}
