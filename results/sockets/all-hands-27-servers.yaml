# all-hands with at most 1,750 attendees per server, so that a server and its link emulation fit a
# machine with 8 vCPUs.
extends: ../../scenarios/all-hands.yaml
name: all-hands-27-servers
regions:
  - {name: north-america, attendees: 13000, speakers: 5, servers: 8, diameter: 40ms}
  - {name: europe,        attendees: 10000, speakers: 3, servers: 6, diameter: 25ms}
  - {name: india,         attendees:  7000, speakers: 1, servers: 4, diameter: 25ms}
  - {name: east-asia,     attendees:  5000, speakers: 1, servers: 3, diameter: 40ms}
  - {name: south-america, attendees:  3000, speakers: 1, servers: 3, diameter: 35ms}
  - {name: oceania,       attendees:  2000, speakers: 1, servers: 3, diameter: 30ms}
