# Every action in one short meeting. Region north is large enough for several shards.
extends: ../../../../scenarios/all-hands.yaml
name: events
warmup: 4s
duration: 10s
regions:
  - {name: north, attendees: 100, speakers: 2, servers: 3, diameter: 30ms}
  - {name: south, attendees: 15, speakers: 1, servers: 3, diameter: 30ms}
backbone:
  default: {delay: 60ms, jitter: 1ms, loss: 0.1%, bandwidth: 1Gbps}
media:
  main: {bitrate: 300kbps, fps: 15, keyframe_interval: 2s, keyframe_ratio: 8}
  thumbnail: {bitrate: 50kbps, fps: 5, keyframe_interval: 2s, keyframe_ratio: 6, count: 2}
  audio: {bitrate: 48kbps, frame: 20ms}
churn: {per_minute: 60%, silent: 50%}
events:
  - {at: 0s, action: join, count: 10, over: 1s}
  - {at: 1s, action: pause, select: {count: 3}, for: 1s}
  - {at: 1s, action: degrade, select: {count: 3, order: top_uploaders}, for: 2s, uplink: 500kbps, delay: 1ms}
  - {at: 1s, action: kill_server, server: {region: north, index: 1}, for: 2s, disk: empty}
  - {at: 2s, action: change_address, select: {count: 5}}
  - {at: 2s, action: misbehave, select: {count: 2, order: top_uploaders}, for: 2s, mode: corrupt}
  - {at: 2s, action: pause_server, server: {region: south, index: busiest}, for: 1s}
  - {at: 3s, action: switch_speaker, count: 2, interval: 2s}
  - {at: 4s, action: misbehave, select: {count: 2, order: top_uploaders}, for: 2s, mode: withhold}
  - {at: 4s, action: misbehave, select: {count: 10}, for: 2s, mode: greedy}
  - {at: 4s, action: restart_speaker, for: 1s}
  - {at: 5s, action: leave, select: {count: 3, order: top_uploaders}, silent: true}
  - {at: 6s, action: isolate_server, server: {region: north, index: 0}, for: 1s}
  - {at: 6s, action: degrade_speaker, for: 1s, loss: 5%}
  - {at: 7s, action: degrade_backbone, between: [north, south], for: 1s, loss: 2%}
  - {at: 8s, action: partition, regions: [south], for: 1s}
