# Agents without UDP join running servers faster than the floor pays for their handshakes.
extends: page_burst.yaml
name: agent-burst
browser_share: 0%
access_classes:
  - {name: proxy, share: 100%, uplink: 50Mbps, downlink: 100Mbps, delay: 4ms, loss: 0.2%, queue: 100ms, nat: udp_blocked}
events:
  - {at: 0s, action: join, region: north, count: 8000, over: 1s}
