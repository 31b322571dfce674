# One office of 4,200 on Wi-Fi, whose line carries 330 copies. Its members are spread over three cells.
extends: office-wifi.yaml
name: office-4200
warmup: 40s
duration: 20s
regions:
  - {name: studio, attendees: 0,    speakers: 3, servers: 2, diameter: 40ms}
  - {name: branch, attendees: 4200, speakers: 0, servers: 3, diameter: 36ms}
access_classes:
  - {name: office, share: 100%, uplink: 32Mbps, downlink: 90Mbps, delay: 2ms, jitter: 3ms, loss: 0.2%, loss_burst: 2, queue: 50ms, stall: {interval: 28s, duration: 200ms}, nat: symmetric, site: {size: 4200, uplink: 1Gbps, downlink: 1Gbps}}
events:
  - {at: 9s,  action: pause, select: {count: 3, order: top_uploaders}, for: 700ms}
  - {at: 14s, action: pause, select: {share: 4%}, for: 600ms}
