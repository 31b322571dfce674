# One server, without speakers, gains 80 pages a second until it has 12,000.
extends: ../../scenarios/peak-faults-browsers.yaml
name: one-server-ramp
warmup: 25s
duration: 140s
regions:
  - {name: india,  attendees: 2000, speakers: 0,  servers: 1, diameter: 25ms}
  - {name: europe, attendees: 50,   speakers: 12, servers: 2, diameter: 25ms}
events:
  - {at: 5s, action: join, region: india, count: 10000, over: 125s}
