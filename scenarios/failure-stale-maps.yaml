# Relays keep leaving without a goodbye. Run it with and without --disable-defence stale-maps.
extends: failure-storm.yaml
name: failure-stale-maps
seed: 23
events:
  - {at: 4s, action: leave, select: {share: 15%}, silent: true, over: 10s}
