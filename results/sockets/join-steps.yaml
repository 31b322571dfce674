# 3,000 pages play while others join at 250, 500, 1,000 and 4,000 a second.
extends: ../../scenarios/peak-faults-browsers.yaml
name: join-steps
warmup: 35s
duration: 120s
regions:
  - {name: india, attendees: 3000, speakers: 12, servers: 3, diameter: 25ms}
events:
  - {at: 5s,  action: join, count: 1500, over: 6s}
  - {at: 28s, action: join, count: 1500, over: 3s}
  - {at: 51s, action: join, count: 2000, over: 2s}
  - {at: 78s, action: join, count: 4000, over: 1s}
