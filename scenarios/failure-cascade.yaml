# The busiest uplinks choke, and then the next busiest. Run it with and without --disable-defence cascade.
extends: failure-storm.yaml
name: failure-cascade
seed: 22
events:
  - {at: 4s,  action: degrade, select: {share: 1%, order: top_uploaders}, for: 16s, uplink: 3Mbps, queue: 800ms}
  - {at: 10s, action: degrade, select: {share: 1%, order: top_uploaders}, for: 10s, uplink: 3Mbps, queue: 800ms}
