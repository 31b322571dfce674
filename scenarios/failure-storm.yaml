# The busiest relays of one region vanish at once. Run it with and without --disable-defence storm.
extends: home-day.yaml
name: failure-storm
seed: 21
warmup: 50s
duration: 20s
regions:
  - {name: audience, attendees: 4000, speakers: 0, servers: 3, diameter: 30ms}
  - {name: stage,    attendees: 1,    speakers: 6, servers: 3, diameter: 10ms}
backbone:
  default: {delay: 100ms, jitter: 1ms, loss: 0.1%, bandwidth: 1Gbps}
events:
  - {at: 6s, action: leave, select: {share: 2%, order: top_uploaders}, silent: true}
