# All-hands at peak load, with the faults of four other scenarios within 12 seconds: a rescue storm,
# a congestion cascade, heavy silent churn and a server's power loss.
extends: all-hands.yaml
name: combined-faults
seed: 11
churn: {per_minute: 15%, silent: 90%}
events:
  - {at: 30s, action: degrade, select: {share: 1%, order: top_uploaders}, for: 45s, uplink: 1Mbps, queue: 800ms}
  - {at: 36s, action: switch_speaker, count: 3, interval: 3s}
  - {at: 37s, action: leave, select: {share: 2%, order: top_uploaders}, silent: true}
  - {at: 38s, action: kill_server, server: {region: north-america, index: busiest}, for: 20s, disk: old}
  - {at: 39s, action: leave, select: {share: 5%}, silent: true, over: 3s}
  - {at: 42s, action: degrade, select: {share: 1%, order: top_uploaders}, for: 33s, uplink: 1Mbps, queue: 800ms}
