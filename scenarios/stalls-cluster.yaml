# Blocks of 250 pages stall together, a sixth of them much more often, and all three servers stall too. Use
# --set cells.min_group_size=300, so that each server has a third of the pages as in a large region.
extends: stalls-none.yaml
name: stalls-cluster
process_stalls:
  - {scope: machine, share: 100%, interval: 500ms, min: 10ms, max: 1400ms, tail_index: 2}
  - {scope: machine, share: 17%,  interval: 150ms, min: 10ms, max: 1400ms, tail_index: 1.5}
  - {scope: server,  share: 100%, interval: 400ms, min: 10ms, max: 1400ms, tail_index: 1.5}
