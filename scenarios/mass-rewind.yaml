# Half of a region rewinds in the same instant, while the other half stays live.
extends: latecomers.yaml
name: mass-rewind
seed: 53
warmup: 90s
duration: 40s
events:
  - {at: 5s, action: rewind, select: {region: europe, share: 50%}, by: 80s}
