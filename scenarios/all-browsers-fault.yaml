# The main job: all-browsers, in which the largest region loses its busiest server.
extends: all-browsers.yaml
name: all-browsers-fault
events:
  - {at: 60s, action: kill_server, server: {region: north-america, index: busiest}, for: 15s}
