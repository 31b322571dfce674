# pages-300 at a size for one machine.
extends: pages-300.yaml
name: pages-4
warmup: 16s
duration: 24s
regions:
  - {name: america, attendees: 4, speakers: 0, servers: 2, diameter: 2ms}
  - {name: india,   attendees: 0, speakers: 5, servers: 2, diameter: 1ms}
events:
  - {at: 6s,  action: leave, select: {count: 1, order: top_uploaders}, silent: true}
  - {at: 14s, action: kill_server, server: {region: america, index: 0}}
