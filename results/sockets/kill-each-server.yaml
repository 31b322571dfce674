# Every server loses power once, in all regions at the same time. Each takes over from the previous one, so each
# is the primary when it fails.
extends: ../../scenarios/all-hands.yaml
name: kill-each-server
seed: 13
warmup: 30s
duration: 65s
events:
  - {at: 5s, action: kill_server, server: {region: north-america, index: 0}, for: 8s}
  - {at: 5s, action: kill_server, server: {region: europe, index: 0}, for: 8s}
  - {at: 5s, action: kill_server, server: {region: india, index: 0}, for: 8s}
  - {at: 5s, action: kill_server, server: {region: east-asia, index: 0}, for: 8s}
  - {at: 5s, action: kill_server, server: {region: south-america, index: 0}, for: 8s}
  - {at: 5s, action: kill_server, server: {region: oceania, index: 0}, for: 8s}
  - {at: 25s, action: kill_server, server: {region: north-america, index: 1}, for: 8s}
  - {at: 25s, action: kill_server, server: {region: europe, index: 1}, for: 8s}
  - {at: 25s, action: kill_server, server: {region: india, index: 1}, for: 8s}
  - {at: 25s, action: kill_server, server: {region: east-asia, index: 1}, for: 8s}
  - {at: 25s, action: kill_server, server: {region: south-america, index: 1}, for: 8s}
  - {at: 25s, action: kill_server, server: {region: oceania, index: 1}, for: 8s}
  - {at: 45s, action: kill_server, server: {region: north-america, index: 2}, for: 8s}
  - {at: 45s, action: kill_server, server: {region: europe, index: 2}, for: 8s}
  - {at: 45s, action: kill_server, server: {region: india, index: 2}, for: 8s}
  - {at: 45s, action: kill_server, server: {region: east-asia, index: 2}, for: 8s}
  - {at: 45s, action: kill_server, server: {region: south-america, index: 2}, for: 8s}
  - {at: 45s, action: kill_server, server: {region: oceania, index: 2}, for: 8s}
