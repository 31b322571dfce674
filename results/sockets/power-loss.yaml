# One region at full load, for cutting the power of its servers' machines.
extends: ../../scenarios/all-hands.yaml
name: power-loss
warmup: 20s
duration: 40s
regions:
  - {name: north-america, attendees: 400, speakers: 12, servers: 3, diameter: 40ms}
backbone:
  default: {delay: 100ms, jitter: 1ms, loss: 0.1%, bandwidth: 1Gbps}
  links: []
