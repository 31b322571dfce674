# Blocks of 250 pages stall together, and one of the three servers stalls as the worst servers' machines of the full-size runs did.
# Use --set cells.min_group_size=300, so that each server has a third of the pages as in a large region.
extends: stalls-none.yaml
name: stalls-machines-servers
process_stalls:
  - {scope: machine, share: 100%, interval: 500ms, min: 10ms, max: 1400ms, tail_index: 2}
  - {scope: machine, share: 17%,  interval: 120ms, min: 10ms, max: 1400ms, tail_index: 2}
  - {scope: server,  share: 33%,  interval: 60ms,  min: 10ms, max: 1400ms, tail_index: 1.5}
