# The meeting of TestMeetingOnMachines. `media` and `encode_delay` describe what its speakers send, which the test prints.
name: pages-300
seed: 1
warmup: 80s
duration: 2m
browser_share: 100%
encode_delay: 17ms
regions:
  - {name: america, attendees: 312, speakers: 0, servers: 3, diameter: 2ms}
  - {name: india,   attendees: 0,   speakers: 5, servers: 3, diameter: 1ms}
backbone:
  default: {delay: 169ms, loss: 0.1%}
access_classes:
  - {name: office, share: 15%, uplink: 100Mbps, downlink: 1Gbps, delay: 2ms, loss: 0.1%, nat: cone, site: {size: 4, uplink: 10Mbps, downlink: 1Gbps}}
  - {name: fibre,  share: 40%, uplink: 50Mbps, downlink: 1Gbps, delay: 8ms,  loss: 0.2%, nat: cone}
  - {name: cable,  share: 25%, uplink: 15Mbps, downlink: 1Gbps, delay: 13ms, loss: 0.3%, nat: cone}
  - {name: dsl,    share: 17%, uplink: 2Mbps,  downlink: 1Gbps, delay: 19ms, loss: 0.5%, nat: cone}
  - {name: mobile, share: 3%,  uplink: 5Mbps,  downlink: 1Gbps, delay: 24ms, loss: 1%,   nat: symmetric}
speaker_access: {uplink: 1Gbps, downlink: 1Gbps}
media:
  main: {bitrate: 1.19Mbps, fps: 22, keyframe_interval: 2s, keyframe_ratio: 3}
  thumbnail: {bitrate: 34kbps, fps: 25, keyframe_interval: 1s, keyframe_ratio: 6, count: 4}
  audio: {bitrate: 32kbps, frame: 20ms}
speaker_switch: {mean_interval: 1h}
events:
  - {at: 20s, action: leave, select: {count: 3, order: top_uploaders}, silent: true}
  - {at: 50s, action: leave, select: {count: 9, order: top_uploaders}, silent: true}
  - {at: 80s, action: kill_server, server: {region: america, index: 0}}
